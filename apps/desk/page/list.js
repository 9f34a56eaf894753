// The list of items, some at a time, and those that are missing.

import { badge, byId, call, chip, count, el, oneAtATime, redraw } from "../../web/page/web.js";
import { open, opened } from "./item.js";
import { attempt } from "./keys.js";
import { hasFailed } from "./reply.js";
import { drawRow } from "./rows.js";

/**
 * @import { Item, Row } from "./rows.js"
 * @typedef {{id: string, story: string, sender: string | null, bureau: string, day: string, absence: string}} Absent
 * @typedef {{items: Row[], matching: number, skipped: number, unread: number, unanswered: number, stories: string[], as_of: number}} Rows
 */

const PAGE_ROWS = 50;
const part = (/** @type {string} */ id) => byId(id, HTMLElement);
const [search, story, items] = [byId("search", HTMLInputElement), byId("story", HTMLSelectElement), part("items")];
const [newer, older] = [byId("newer", HTMLButtonElement), byId("older", HTMLButtonElement)];
const filters = [...part("only").querySelectorAll("button")];

/** @type {{only: string, sender: string | null, also: string[]}} With `also`, what she opens stays listed until she asks for another list. */
const chosen = { only: "", sender: null, also: [] };
/** @type {[number, string][]} The last row of each page before this one. */
let pages = [];
/** @type {{rows: Rows, query: ReturnType<typeof query>, also: string[]} | undefined} */
let shown;
/** @type {{absent: Absent[], unfetched: [string, string][]}} */
let lacking = { absent: [], unfetched: [] };
/** @type {(hasItems: boolean) => void} */
let tell = () => {};

/** @param {typeof tell} listener */
export const whenListed = (listener) => void (tell = listener);

const query = () => ({ words: search.value, story: story.value || null, sender: chosen.sender, only: chosen.only || null });

export const relist = oneAtATime(() => attempt(async () => {
  const [asked, after, also] = [query(), pages.at(-1), chosen.also];
  /** @type {Rows} */
  const rows = await call("list", { ...asked, also, after, most: PAGE_ROWS });
  if (!items.isConnected || after !== pages.at(-1)) return;
  if (!rows.items.length && pages.pop()) return void relist();
  shown = { rows, query: asked, also };
  draw(rows);
}, false));

/** @param {Rows} rows */
function draw({ items: rows, matching, skipped, unread, unanswered, stories }) {
  const hadFocus = items.contains(document.activeElement) && /** @type {HTMLButtonElement} */ (document.activeElement).value;
  redraw(items, rows.map((row) => ({ ...row, has_unsent: row.has_unsent || hasFailed(row) })), (row) => drawRow(row, () => open(row, true)));
  showCurrent();
  if (hadFocus) rowOf(hadFocus)?.focus({ preventScroll: true });
  part("unread").textContent = unread.toLocaleString("en");
  part("unanswered").textContent = unanswered.toLocaleString("en");
  part("no-match").hidden = matching > 0 || !stories.length;
  part("paging").hidden = !matching;
  part("shown").textContent = `${(skipped + 1).toLocaleString("en")}–${(skipped + rows.length).toLocaleString("en")} of ${matching.toLocaleString("en")}`;
  [newer.disabled, older.disabled] = [!pages.length, skipped + rows.length >= matching];
  Object.assign(part("mark-all"), chosen.only === "unanswered" ? { hidden: !unanswered, textContent: "Mark all done" } : { hidden: !unread, textContent: "Mark all read" });
  drawLacking();
  tell(stories.length > 0);
}

const rowOf = (/** @type {string | undefined} */ id) => [...items.querySelectorAll("button")].find((row) => row.value === id);

/** Shows which item is open, and lets Tab stop at only one row. */
export function showCurrent() {
  const current = rowOf(opened());
  // The rows may be those of a list that she has left, and then keep nothing in the next.
  if (current && shown && !shown.also.includes(current.value)) shown.also.push(current.value);
  for (const row of items.querySelectorAll("button")) {
    Object.assign(row, { ariaCurrent: String(row === current), tabIndex: row === (current ?? items.firstChild) ? 0 : -1 });
  }
}

/** With no row to go to, it leaves any field, so that keys work again. */
export function focusList() {
  if (document.activeElement instanceof HTMLElement) document.activeElement.blur();
  (rowOf(opened()) ?? items.querySelector("button"))?.focus();
}

/** The item that would be open if this one went. @param {string} id */
export function neighbourOf(id) {
  const rows = shown?.rows.items ?? [];
  const place = rows.findIndex((row) => row.id === id);
  return place < 0 ? undefined : rows[place + 1] ?? rows[place - 1];
}

/** @param {1 | -1} way */
async function turn(way) {
  const last = shown?.rows.items.at(-1);
  if (way < 0) pages.pop();
  else if (last) pages.push([last.placed_ms, last.id]);
  newer.disabled = older.disabled = true;
  await relist();
  items.scrollTop = 0;
}

/** Opens the next item, or the one before. @param {1 | -1} way */
export async function step(way) {
  const place = shown?.rows.items.findIndex((row) => row.id === opened()) ?? -1;
  let next = shown?.rows.items[place < 0 ? 0 : place + way];
  if (!next && !(way > 0 ? older : newer).disabled) {
    await turn(way);
    next = shown?.rows.items.at(way > 0 ? 0 : -1);
  }
  if (!next) return;
  open(next, false);
  focusList();
}

function listAnew() {
  [pages, chosen.also, items.scrollTop] = [[], [], 0];
  filters.forEach((filter) => (filter.ariaPressed = String(filter.value === chosen.only)));
  drawLacking();
  relist();
}

/** Lists only her items of that story. @param {Item} item */
export function listFrom({ sender, sender_key, story: label }) {
  const clear = () => {
    part("from").replaceChildren();
    chosen.sender = null;
    listAnew();
  };
  part("from").replaceChildren(chip(`From ${sender}`, clear));
  [chosen.sender, chosen.only, search.value] = [sender_key, "", ""];
  story.value = [...story.options].find((option) => isSame(option.value, label))?.value ?? "";
  listAnew();
}

/** The program knows more spellings for one, so this decides only what the menu offers. @type {(one: string, other: string) => boolean} */
const isSame = (one, other) => one.normalize("NFKC").trim() === other.normalize("NFKC").trim();

/** @type {(absent: Absent[], unfetched: [string, string][]) => void} */
export function showAbsent(absent, unfetched) {
  lacking = { absent, unfetched };
  drawLacking();
}

function drawLacking() {
  const [picked, labels] = [story.value, [...(shown?.rows.stories ?? []), ...lacking.absent.map((it) => it.story)]];
  const offered = [picked, ...labels].filter((label, place, all) => label && all.findIndex((it) => isSame(it, label)) === place).sort();
  redraw(story, ["", ...offered], (value) => el("option", { value }, value || "All stories"));
  story.value = picked;
  const absent = lacking.absent.filter((it) => !picked || isSame(it.story, picked));
  // Which story an unfetched item is of, only its seal says.
  redraw(part("missing"), [...absent, ...lacking.unfetched], (it) => (Array.isArray(it) ? trouble(it[0], "Not fetched", "bad", it[1]) : absence(it)));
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
  const head = el("div", { className: "row" }, badge(tone, title), el("span", { className: "grow quiet" }, id.slice(0, 6)), dismiss);
  return el("li", {}, head, el("p", { className: "quiet text" }, ...words));
}

search.oninput = story.onchange = listAnew;
for (const filter of filters) {
  filter.ariaPressed = String(!filter.value);
  filter.onclick = () => {
    chosen.only = filter.value;
    listAnew();
  };
}
newer.onclick = () => turn(-1);
older.onclick = () => turn(1);
part("mark-all").onclick = () => {
  if (!shown) return;
  const { rows, query } = shown;
  const [mark, only, number] = query.only === "unanswered" ? ["done", "unanswered", rows.unanswered] : ["read", "unread", rows.unread];
  if (!confirm(`Mark ${count(number, "item")} as ${mark}?`)) return;
  chosen.also = [];
  attempt(() => call("mark", { mark, which: { all: [{ ...query, only }, rows.as_of] } }));
};
