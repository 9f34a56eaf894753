// The editor's page: what the fetches have found, and writing first.

import { byId, call, el, live, when } from "../../web/page/web.js";
import { refresh, showStranded, writeTo } from "./item.js";
import { attempt, listenToKeys } from "./keys.js";
import { relist, showAbsent, whenListed } from "./list.js";
import { showWatch } from "./watch.js";

/**
 * @import { Absent } from "./list.js"
 * @typedef {{changes: number, absent: Absent[], unfetched: [string, string][], lone_key: string | null, troubles: string[],
 *   stranded: Record<string, string>, is_fetching: boolean, checked_ms: number | null}} Found
 */

const part = (/** @type {string} */ id) => byId(id, HTMLElement);
let [seen, none, hasItems] = [-1, "", true];

/** @param {Found} found */
function show({ changes, absent, unfetched, lone_key, troubles, stranded, is_fetching, checked_ms }) {
  const checked = checked_ms ? `Checked at ${new Date(checked_ms).toLocaleTimeString()}` : "";
  part("checked").textContent = is_fetching ? "Checking the bureaus…" : checked;
  part("troubles").textContent = troubles.slice(0, 5).map((why) => `You may not have every item: ${why}`).join("\n");
  part("lone-key").textContent = lone_key;
  none = absent.length || unfetched.length ? "" : troubles.length ? "Whether any item has come is not known." : checked_ms ? "There is no item." : "";
  showNone();
  showAbsent(absent, unfetched);
  showStranded(stranded);
  if (seen === (seen = changes)) return;
  relist();
  refresh();
}

const showNone = () => (part("aside").textContent = hasItems ? "" : none);

async function chooseReporter() {
  /** @type {(import("./rows.js").Item & {has_namesake: boolean})[]} */
  const reporters = await call("reporters");
  const [dialog, choice] = [byId("choose", HTMLDialogElement), byId("reporters", HTMLSelectElement)];
  choice.replaceChildren(el("option", { value: "" }), ...reporters.map(({ id, sender, sender_key, story, written_ms, has_namesake }) =>
    el("option", { value: id }, `${sender}, on ${story}`, has_namesake && ` (key ${sender_key.slice(0, 8)}, last on ${when(written_ms)})`)));
  dialog.returnValue = "";
  dialog.onclose = () => reporters.filter(({ id }) => dialog.returnValue === "begin" && id === choice.value).forEach(writeTo);
  dialog.showModal();
}

whenListed((has) => {
  hasItems = has;
  showNone();
});
part("fetch").onclick = () => call("fetch", {});
part("write").onclick = () => attempt(chooseReporter);
part("show-keys").onclick = () => byId("keys", HTMLDialogElement).showModal();
listenToKeys();
live("items", show);
live("watch", showWatch);
