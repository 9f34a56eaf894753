// Her replies, while she writes and sends them.

import { Unanswered, byId, call, chip, el, isAsPicked, isReadable, keepDrafts, size, when } from "../../web/page/web.js";
import { relist } from "./list.js";

/**
 * @import { Item } from "./rows.js"
 * @typedef {{item: Item, isFirst: boolean, message: string, files: File[], isSending: boolean, mayHaveGone: boolean, hasFailed: boolean, tone: string, note: string}} Draft
 * @typedef {{id: string, bureau: string, had_arrived: boolean}} Replied
 */

const ONCE = "The reply may have arrived, and if you send the same again she gets it once";
const [reply, attach] = [byId("reply", HTMLTextAreaElement), byId("attach", HTMLInputElement)];
/** @type {Map<string, Draft>} Each item has its own, so that words meant for one reporter never go to another. */
const drafts = new Map();
/** @type {string[]} The replies that this page has shown as stored. The same words are a new reply only after those. */
const told = [];
/** @type {Draft | undefined} */
let shown;

/** @type {(item: Item, isFirst: boolean) => void} */
export function showDraft(item, isFirst) {
  const key = isFirst ? `${item.sender_key} ${item.story}` : item.id;
  shown = drafts.get(key) ?? { item, isFirst, message: "", files: [], isSending: false, mayHaveGone: false, hasFailed: false, tone: "", note: "" };
  drafts.set(key, shown);
  byId("reply-label", HTMLElement).textContent = `Your ${isFirst ? "letter" : "reply"}, which only this reporter can read`;
  draw();
}

export const hasDraft = (/** @type {Item} */ item) => [drafts.get(item.id)].some((draft) => draft && isWritten(draft));
/** The program knows only of the replies that it has sealed. */
export const hasFailed = (/** @type {Item} */ item) => [...drafts.values()].some((draft) => draft.item.id === item.id && draft.hasFailed && isWritten(draft));
export const dropDraft = (/** @type {Item} */ item) => drafts.delete(item.id);

/** @type {(draft: Draft, changes: Partial<Draft>) => void} */
function change(draft, changes) {
  Object.assign(draft, changes);
  if (draft === shown && reply.isConnected) draw();
}

function draw() {
  const draft = /** @type {Draft} */ (shown);
  const remove = (/** @type {File} */ file) => draft.isSending || (change(draft, { files: draft.files.filter((it) => it !== file) }), reply.focus());
  if (reply.value !== draft.message) reply.value = draft.message;
  byId("attached", HTMLElement).replaceChildren(...draft.files.map((file) => chip(`${file.name} · ${size(file.size)}`, () => remove(file))));
  // The box is never disabled: it would lose the focus, and what she types next would work the page's keys.
  for (const id of ["pick", "send"]) byId(id, HTMLButtonElement).disabled = draft.isSending;
  Object.assign(byId("sent", HTMLElement), { className: `notice ${draft.tone}`, textContent: draft.note });
}

const isSound = async (/** @type {File} */ file) => (await isAsPicked(file)) && isReadable(file);

/** A file that she picks again takes the place of the one that was picked before. @type {(draft: Draft, picked: File[]) => Promise<void>} */
async function add(draft, picked) {
  const before = draft.files;
  change(draft, { files: [...before, ...picked], tone: "", note: "" });
  for (const old of before) {
    const namesakes = picked.filter((file) => file.name === old.name);
    if (namesakes.length && !(await isSound(old))) change(draft, { files: draft.files.filter((file) => file !== old) });
  }
}

/** @param {Draft} draft @returns {Promise<Replied>} */
async function send(draft) {
  const { message } = draft;
  const checkFiles = async () => {
    for (const file of draft.files) {
      if (!(await isSound(file))) throw new Error(`an attachment has changed since you picked it, or cannot be read. Pick “${file.name}” again`);
    }
  };
  await checkFiles();
  const head = JSON.stringify({ message, files: draft.files.map((file) => [file.name, file.size]), told });
  draft.mayHaveGone = true;
  return call(`items/${draft.item.id}/${draft.isFirst ? "write" : "reply"}`, new Blob([head, "\n", ...draft.files])).catch(async (why) => {
    if (!(why instanceof Unanswered)) throw why;
    await checkFiles();
    throw new Error(`${why.message}. ${ONCE}`);
  });
}

/** What she has typed since she sent those words stays. @type {(replied: Replied, sent: string, now: string) => Partial<Draft>} */
function stored({ id, bureau, had_arrived }, sent, now) {
  told.push(id);
  const once = had_arrived ? " Your earlier try had arrived, and she gets it once." : "";
  const message = now.startsWith(sent) ? now.slice(sent.length) : now;
  const note = `Your reply is sealed, and stored at ${bureau} for the reporter to fetch.${once}${message && " What you have written since is not sent yet."}`;
  return { message, files: [], mayHaveGone: false, hasFailed: false, tone: "good", note };
}

const isWritten = (/** @type {Draft} */ draft) => draft.message !== "" || draft.files.length > 0;

reply.oninput = () => {
  if (!shown) return;
  shown.message = reply.value;
  if (shown.hasFailed && !isWritten(shown)) {
    shown.hasFailed = false;
    relist();
  }
};
byId("pick", HTMLElement).onclick = () => attach.click();
attach.onchange = () => {
  if (shown) add(shown, [...(attach.files ?? [])]);
  // Otherwise a browser does not tell of the same file being picked again.
  attach.value = "";
  reply.focus();
};
byId("send", HTMLElement).onclick = async () => {
  const draft = shown;
  if (!draft || draft.isSending || !isWritten(draft)) return;
  reply.focus();
  byId("failure", HTMLElement).replaceChildren();
  change(draft, { isSending: true, tone: "", note: "Sealing and sending…" });
  const sent = draft.message;
  const outcome = await send(draft).then(
    (replied) => stored(replied, sent, draft.message),
    (why) => ({ hasFailed: true, tone: "bad", note: `Not confirmed: ${why.message}.` }));
  change(draft, { ...outcome, isSending: false });
  if (!reply.isConnected) return;
  if (draft.hasFailed && draft !== shown) {
    byId("failure", HTMLElement).replaceChildren("Your words to ", el("bdi", {}, draft.item.sender), " were not confirmed. Open them, and send them again.");
  }
  relist();
};
window.onbeforeunload = (event) => {
  if ([...drafts.values()].some(isWritten)) event.preventDefault();
};
keepDrafts(() => [...drafts.values()].map(({ item, isFirst, message, files, mayHaveGone }) => ({
  title: isFirst ? `Your letter to ${item.sender}, on “${item.story}”` : `Your reply to ${item.sender}, on item ${item.id.slice(0, 6)} of “${item.story}”, written ${when(item.written_ms)}`,
  message,
  files: files.map((file) => file.name),
  mayHaveGone,
})));
