// One item and its thread: reading, marking and removing it, and saving and verifying its files.

import { byId, call, count, el, oneAtATime, redraw, size, waived, when } from "../../web/page/web.js";
import { attempt } from "./keys.js";
import { focusList, listFrom, neighbourOf, showCurrent } from "./list.js";
import { dropDraft, hasDraft, showDraft } from "./reply.js";
import { drawRow, factsOf } from "./rows.js";

/**
 * @import { Item, Row } from "./rows.js"
 * @typedef {{path: string, size: number, flaw: string | null}} Listed
 * @typedef {{id: string, answers: string | null, written_ms: number, was_stored: boolean, words: {message: string, files: [string, number][]} | null, flaw?: string}} Letter
 * @typedef {{item: Row} | {letter: Letter}} Part
 * @typedef {{before: Part[], replies: Letter[], after: Part[], items: number}} Thread
 * @typedef {{item: Row, message: string, files: Listed[], flaw: string | null, certificate: {Ok?: string, Err?: string}, policy: string | null, thread: Thread}} Opened
 */

const PAGE_FILES = 500;
const AGAIN = "Once an item’s folder is moved away, the desk fetches it again if a bureau still has it.";
const copy = byId("copy", HTMLInputElement);
/** @type {(id: string) => HTMLElement} */
const part = (id) => byId(id, HTMLElement);
/** @typedef {{item: Item, isFirst: boolean, row?: Row, drawn?: string}} Shown If she is writing first, the item only says to whom. */
/** @type {Shown | null} */
let shown = null;
/** @type {Record<string, string>} */
let stranded = {};
/** @type {Promise<unknown>} Her marks are set one after another. */
let marking = Promise.resolve();

/** The id of the item that she is reading. */
export const opened = () => (shown?.isFirst ? undefined : shown?.item.id);

/** @type {(id: string, tone: string, ...words: (Node | string)[]) => void} */
function say(id, tone, ...words) {
  part(id).className = `notice ${tone}`;
  part(id).replaceChildren(...words);
}

/** @type {(item: Item, verb: string, path: string) => string} */
const route = (item, verb, path) => `items/${item.id}/${verb}/${encodeURIComponent(path)}`;
/** @type {(path: string) => string} */
const nameOf = (path) => path.replace(/^files\//, "");

/** @param {Shown | null} next */
function begin(next) {
  shown = next;
  [part("nothing").hidden, part("item").hidden] = [Boolean(next), !next];
  part("panes").classList.toggle("reading", Boolean(next));
  showCurrent();
  if (!next) return;
  part("more-files").hidden = part("all-from").hidden = part("actions").hidden = true;
  part("letter").hidden = next.isFirst;
  ["message", "facts", "waiver", "policy", "files", "verified", "certificate", "uncertified", "altered", "answered", "before", "replied", "after"].forEach((id) => part(id).replaceChildren());
  showStranded(stranded);
  showDraft(next.item, next.isFirst);
  refresh();
}

/** @type {(item: Item, mayTakeFocus: boolean) => void} */
export function open(item, mayTakeFocus) {
  begin({ item, isFirst: false });
  part("sender").textContent = item.sender;
  part("about").replaceChildren(el("bdi", {}, item.story), ` · written ${when(item.written_ms)} · stored at ${item.bureau} · ${item.id.slice(0, 6)}`);
  offer(byId("save-certificate", HTMLAnchorElement), item, "certificate.json");
  offer(byId("save-listing", HTMLAnchorElement), item, "files.json");
  copy.onchange = () => {
    for (const file of [...(copy.files ?? [])]) verify(item, file.name, call(route(item, "verify-copy", file.name), file));
    copy.value = "";
  };
  if (mayTakeFocus && !part("tray").checkVisibility()) part("item").focus();
  if (part("item").getBoundingClientRect().top < 0) part("item").scrollIntoView();
}

/** Begins a letter that answers nothing, to this item's sender. @param {Item} item */
export function writeTo(item) {
  begin({ item, isFirst: true });
  part("sender").replaceChildren("To ", el("bdi", {}, item.sender), ", on ", el("bdi", {}, item.story));
  part("reply").focus();
}

/** @param {Record<string, string>} now */
export function showStranded(now) {
  const why = (stranded = now)[opened() ?? ""];
  part("stranded").textContent = why ? `If she has not fetched your reply, she never will: ${why}.` : "";
}

/** Shows what can change while she reads. */
export const refresh = oneAtATime(async () => {
  const asked = shown;
  if (!asked) return;
  const answer = await call(`items/${asked.item.id}${asked.isFirst ? "/thread" : ""}`).catch((why) => why);
  if (shown !== asked || !copy.isConnected) return;
  if (answer instanceof Error) {
    ["facts", "waiver", "verified", "message", "files", "certificate", "replied"].forEach((id) => part(id).replaceChildren());
    asked.drawn = "";
    part("uncertified").textContent = answer.message;
  } else if (asked.isFirst) drawThread(asked.item, answer);
  else draw(asked, answer);
});

/** @type {(view: Shown, opened: Opened) => void} */
function draw(view, { item, message, files, flaw, certificate, policy, thread }) {
  // It counts as read once it has been shown.
  const isFirstSight = !view.row && !item.is_read && !flaw;
  view.row = item;
  if (isFirstSight) mark(item, "read");
  drawActions(item);
  // No fact stands without its certificate.
  part("facts").replaceChildren(...(certificate.Err ? [] : factsOf(item)));
  if (certificate.Err) part("verified").replaceChildren();
  const waiver = certificate.Err ? null : item.facts?.waived;
  part("policy").textContent = policy ? `The sender’s policy${waiver ? ", without what she waived" : ""}: ${policy}` : "";
  part("waiver").textContent = waiver ? `She sent it anyway, without proof for ${waived(waiver)}. It was sealed, but may have passed through there.` : "";
  part("uncertified").textContent = certificate.Err ?? "";
  part("answered").replaceChildren(...(item.answered_by.length ? ["Answered by ", el("bdi", {}, item.answered_by.join(", ")), ". Only the reporter can read what was said."] : []));
  const flawed = files.filter((file) => file.flaw).length;
  const flaws = [flaw, flawed && `${count(flawed, "file")} of it ${flawed > 1 ? "are" : "is"} no longer as it was sent`].filter(Boolean);
  part("altered").textContent = flaws.length ? `On this computer, ${flaws.join(", and ")}. ${AGAIN}` : "";
  drawThread(item, thread);
  // Drawing the same again would take her selection from her.
  if (view.drawn === (view.drawn = JSON.stringify([message, files, certificate]))) return;
  part("certificate").textContent = certificate.Ok ?? "";
  part("message").textContent = message;
  part("files").replaceChildren();
  listFiles(item, files);
}

/** @param {Row} row */
function drawActions(row) {
  part("actions").hidden = false;
  Object.assign(part("unread-it"), { textContent: row.is_read ? "Mark unread" : "Mark read", onclick: () => mark(row, row.is_read ? "unread" : "read") });
  Object.assign(part("done"), {
    hidden: !row.is_unanswered && !row.is_done,
    textContent: row.is_done ? "Not done" : "Done",
    title: "An item that is done needs no answer",
    onclick: () => mark(row, row.is_done ? "not_done" : "done"),
  });
  part("remove").onclick = () => attempt(() => remove(row));
}

/** Each says what is to hold, so one that arrives twice does no harm. @type {(row: Row, mark: string) => void} */
function mark(row, mark) {
  Object.assign(row, mark.endsWith("read") ? { is_read: mark === "read" } : { is_done: mark === "done", is_unanswered: mark !== "done" });
  drawActions(row);
  marking = marking.then(() => attempt(() => call("mark", { mark, which: { item: row.id } })));
}

/** @param {Row} row */
async function remove(row) {
  const what = `this item${row.files ? `, its ${count(row.files, "file")}` : ""} and your replies to it${hasDraft(row) ? ", with the one that you are writing" : ""}`;
  if (!confirm(`Destroy your copy of ${what}? It may be the only copy, and the desk will not fetch it again.`)) return;
  const next = neighbourOf(row.id);
  await call("remove", row.id);
  dropDraft(row);
  if (opened() !== row.id) return;
  if (next && part("tray").checkVisibility()) open(next, false);
  else begin(null);
  focusList();
}

/** @type {(item: Item, thread: Thread) => void} */
function drawThread(item, { before, replies, after, items }) {
  const drawPart = (/** @type {Part} */ it) => ("item" in it ? drawRow(it.item, () => open(it.item, true)) : drawLetter(it.letter));
  redraw(part("before"), before, drawPart);
  redraw(part("replied"), replies, drawLetter);
  redraw(part("after"), after, drawPart);
  Object.assign(part("all-from"), { hidden: items < 2, textContent: `List all ${items.toLocaleString("en")} of her items on this story` });
  part("all-from").onclick = () => {
    listFrom(item);
    part("back").click();
  };
}

/** @param {Letter} letter */
function drawLetter({ id, answers, written_ms, was_stored, words, flaw }) {
  const did = !answers ? "You wrote" : answers === opened() ? "You replied" : `You answered ${answers.slice(0, 6)}`;
  const fate = was_stored ? "The reporter still gets them." : "It was not sent, unless a bureau’s answer was lost, and the desk will not send it.";
  const forget = () => confirm(`Destroy your copy of ${was_stored ? "these words" : "this reply"}? ${fate}`) && attempt(() => call("forget", [id, was_stored]));
  return el("div", { className: "mine" },
    el("p", { className: "row quiet" }, el("span", { className: "grow" }, `${did} on ${when(written_ms)}`, !words && !flaw && ". The words are not kept."),
      (words || flaw) && el("button", { className: "plain", onclick: forget }, "Remove")),
    flaw && el("p", { className: "notice warn" }, `Your copy of the words cannot be read: ${flaw}`),
    words?.message && el("p", { className: "text" }, words.message),
    ...(words?.files ?? []).slice(0, PAGE_FILES).map(([name, bytes]) => el("p", { className: "quiet" }, el("bdi", {}, name), ` · ${size(bytes)}`)),
    !was_stored && el("p", { className: "notice warn" }, "No bureau has confirmed it. It may have arrived, and if you send the same again she gets it once."));
}

/**
 * A browser would hide why the program does not give a file, so the link asks first.
 * @type {(link: HTMLAnchorElement, item: Item, path: string) => HTMLElement}
 */
function offer(link, item, path) {
  link.href = route(item, "file", path);
  link.onclick = (event) => {
    event.preventDefault();
    call(route(item, "intact", path), {}).then(
      () => el("a", { href: route(item, "file", path), download: "" }).click(),
      (why) => opened() === item.id && say("verified", "bad", el("bdi", {}, nameOf(path)), ` was not saved: ${why.message}.`));
  };
  return link;
}

/** @type {(item: Item, files: Listed[]) => void} */
function listFiles(item, files) {
  part("files").append(...files.slice(0, PAGE_FILES).map(({ path, size: bytes, flaw }) => el("li", {},
    flaw ? el("span", { className: "text" }, nameOf(path)) : offer(el("a", { className: "text", download: "" }, nameOf(path)), item, path),
    el("span", { className: flaw ? "badge bad" : "quiet" }, flaw ?? size(bytes)),
    el("button", { className: "plain", onclick: () => verify(item, nameOf(path), call(route(item, "verify", path), {})) }, "Verify"))));
  part("more-files").hidden = files.length <= PAGE_FILES;
  part("more-files").onclick = () => listFiles(item, files.slice(PAGE_FILES));
}

/** @type {(item: Item, name: string, asked: Promise<string>) => Promise<void>} */
async function verify(item, name, asked) {
  /** @type {(tone: string, ...words: (Node | string)[]) => unknown} */
  const tell = (tone, ...words) => opened() === item.id && say("verified", tone, el("bdi", {}, name), ...words);
  tell("", " is being checked…");
  await asked.then(
    (path) => {
      const alias = nameOf(path) === name ? [] : [" as ", el("bdi", {}, nameOf(path))];
      tell("good", " is exactly what ", el("bdi", {}, item.sender), " sent", ...alias, ". The certificate holds.");
    },
    (why) => tell("bad", `: ${why.message}.`));
}

part("back").onclick = () => {
  part("panes").classList.remove("reading");
  focusList();
};
