// The list of items, and those that are missing.

import { byId, call, count, el, live, size, when } from "../../web/page/web.js";
import { factsOf, open, refresh } from "./item.js";
import { showWatch } from "./watch.js";

/**
 * @typedef {import("./item.js").Item} Item
 * @typedef {{id: string, story: string, sender: string | null, bureau: string, day: string, absence: string}} Absent
 * @typedef {{items: Item[], absent: Absent[], unfetched: [string, string][], lone_key: string | null, troubles: string[],
 *   stranded: Record<string, string>, stories: [string, string][], is_fetching: boolean, checked_ms: number | null}} List
 */

const PAGE_ROWS = 200;
const story = byId("story", HTMLSelectElement);
/** @type {{items: Item[], absent: Absent[], unfetched: [string, string][], keys: Map<string, string>, chosen: Item | null, rows: number, drawn: string}} */
const view = { items: [], absent: [], unfetched: [], keys: new Map(), chosen: null, rows: PAGE_ROWS, drawn: "" };

/** @param {List} list */
function show({ is_fetching, checked_ms, troubles, ...content }) {
  const checked = checked_ms ? `Checked at ${new Date(checked_ms).toLocaleTimeString()}` : "";
  byId("checked", HTMLElement).textContent = is_fetching ? "Checking the bureaus…" : checked;
  byId("troubles", HTMLElement).textContent = troubles.slice(0, 5).map((why) => `You may not have every item: ${why}`).join("\n");
  const { items, absent, unfetched, lone_key, stranded } = content;
  const none = troubles.length ? "Whether any item has come is not known." : checked_ms ? "No item has come yet." : "";
  byId("aside", HTMLElement).textContent = items.length || absent.length || unfetched.length ? "" : none;
  byId("lone-key", HTMLElement).textContent = lone_key;
  // Drawing the same list again would take the focus from her.
  if (view.drawn === (view.drawn = JSON.stringify(content))) return;
  items.forEach((item) => (item.stranded = stranded[item.id]));
  view.items = items.sort((one, other) => other.written_ms - one.written_ms);
  Object.assign(view, { absent, unfetched, keys: new Map(content.stories) });
  const stories = [...new Set(view.keys.values())].sort();
  story.replaceChildren(new Option("All stories", ""), ...stories.map((label) => new Option(label, label, false, label === story.value)));
  // One whose folder is gone has left the list.
  if (view.chosen) refresh((view.chosen = items.find((item) => item.id === view.chosen?.id) ?? view.chosen));
  drawItems();
}

function drawItems() {
  const matches = (/** @type {Item | Absent} */ item) => !story.value || view.keys.get(item.story) === story.value;
  // Which story an unfetched item is of, only its seal says.
  const unfetched = view.unfetched.map(([id, why]) => trouble(id, "Not fetched", "bad", why));
  byId("missing", HTMLElement).replaceChildren(...view.absent.filter(matches).map(absence), ...unfetched);
  const matching = view.items.filter(matches);
  byId("items", HTMLElement).replaceChildren(...matching.slice(0, view.rows).map(row));
  byId("older", HTMLElement).hidden = matching.length <= view.rows;
}

/** @param {Item} item */
function row(item) {
  const holds = item.files ? `${count(item.files, "file")}, ${size(item.files_bytes)}` : "a message";
  const button = el("button", { value: item.id, ariaCurrent: String(item.id === view.chosen?.id) },
    el("span", { className: "row" }, el("strong", { className: "grow text" }, item.sender), el("span", { className: "quiet" }, when(item.written_ms))),
    el("span", { className: "quiet" }, el("bdi", {}, item.story), ` · ${holds}`),
    el("span", { className: "row" }, ...factsOf(item, true)));
  button.onclick = () => {
    view.chosen = item;
    for (const other of byId("items", HTMLElement).children) other.ariaCurrent = String(other === button);
    open(item);
  };
  return button;
}

/** @param {Absent} absent */
function absence({ id, story, sender, bureau, day, absence }) {
  const sent = [el("bdi", {}, sender ?? "A former reporter"), " delivered an item of ", el("bdi", {}, story), ` to ${bureau} on ${day}. `];
  return absence === "missing"
    ? trouble(id, "Missing", "bad", ...sent, "No store has it. It comes again when the sender’s outbox next runs, unless another editor had fetched it.")
    : trouble(id, "Gone", "", ...sent, "It has left the stores since an editor fetched it.");
}

/** @type {(id: string, title: string, tone: string, ...words: (Node | string)[]) => HTMLElement} */
function trouble(id, title, tone, ...words) {
  const dismiss = el("button", { className: "plain" }, "Dismiss");
  dismiss.onclick = () => {
    dismiss.disabled = true;
    call(`items/${id}/dismiss`, {}).catch((why) => dismiss.replaceWith(why.message));
  };
  const head = el("div", { className: "row" }, el("span", { className: `badge ${tone}` }, title), el("span", { className: "grow quiet" }, id.slice(0, 6)), dismiss);
  return el("li", {}, head, el("p", { className: "quiet text" }, ...words));
}

story.onchange = drawItems;
byId("older", HTMLElement).onclick = () => {
  view.rows += PAGE_ROWS;
  drawItems();
};
byId("fetch", HTMLElement).onclick = () => call("fetch", {});
live("items", show);
live("watch", showWatch);
