// One item: reading it, verifying its files, and replying.

import { byId, call, count, el, isAsPicked, size, when } from "../../web/page/web.js";

/**
 * @typedef {{unproved: number, unclosed: number, missing: number, is_partial: boolean, is_unanswered: boolean}} Attempts
 * @typedef {{id: string, story: string, sender: string, bureau: string, written_ms: number, files: number, files_bytes: number,
 *   facts: {content: "proved" | "not_known" | "not_proved", attempts: Attempts} | null, flaw: string | null, stranded?: string}} Item
 * @typedef {{path: string, size: number}} Listed
 * @typedef {{message: string, files: Listed[], certificate: {Ok?: string, Err?: string}, policy?: string | null,
 *   replies: {written_ms: number, was_stored: boolean}[]}} Opened
 */

const PAGE_FILES = 500;
const [reply, attach, copy] = [byId("reply", HTMLTextAreaElement), byId("attach", HTMLInputElement), byId("copy", HTMLInputElement)];
/** @type {(id: string) => HTMLElement} */
const part = (id) => byId(id, HTMLElement);
/**
 * Each item has its own draft, so that words meant for one reporter never go to another.
 * @type {Map<string, {message: string, files: File[], isSending: boolean, tone: string, note: string}>}
 */
const drafts = new Map();
let shown = "";

/** Both facts about an item. @type {(item: Item, isBrief?: boolean) => HTMLElement[]} */
export function factsOf({ facts, flaw }, isBrief = false) {
  /** @type {(tone: string, text: string) => HTMLElement} */
  const badge = (tone, text) => el("span", { className: `badge ${tone}` }, text);
  if (!facts) return [flaw ? badge("bad", "Certificate FAILS") : badge("warn", "No certificate")];
  const { unproved, unclosed, missing, is_partial, is_unanswered } = facts.attempts;
  const isOpen = unclosed || missing || is_partial || is_unanswered;
  const trips = `${isBrief ? unproved.toLocaleString("en") : count(unproved, "round trip")} Unproved`;
  return [
    facts.content === "proved" ? badge("good", "All content Proved")
      : badge("bad", facts.content === "not_known" ? "Content NOT KNOWN to be Proved" : "Content NOT all Proved"),
    badge(unproved || isOpen ? "warn" : "", isOpen ? `${trips}, and others may have no receipt` : trips),
  ];
}

/** @type {(id: string, tone: string, ...words: (Node | string)[]) => void} */
function say(id, tone, ...words) {
  part(id).className = `notice ${tone}`;
  part(id).replaceChildren(...words);
}

/** @type {(item: Item, verb: string, path: string) => string} */
const route = (item, verb, path) => `items/${item.id}/${verb}/${encodeURIComponent(path)}`;
/** @type {(path: string) => string} */
const nameOf = (path) => path.replace(/^files\//, "");

/** @param {Item} item */
export async function open(item) {
  shown = item.id;
  [part("nothing").hidden, part("item").hidden, part("more-files").hidden] = [true, false, true];
  ["message", "policy", "files", "verified", "certificate", "uncertified", "replied"].forEach((id) => part(id).replaceChildren());
  part("sender").textContent = item.sender;
  part("about").replaceChildren(el("bdi", {}, item.story), ` · written ${when(item.written_ms)} · stored at ${item.bureau} · ${item.id.slice(0, 6)}`);
  byId("save-certificate", HTMLAnchorElement).href = route(item, "file", "certificate.json");
  byId("save-listing", HTMLAnchorElement).href = route(item, "file", "files.json");
  copy.onchange = () => {
    for (const file of [...(copy.files ?? [])]) verify(item, file.name, call(route(item, "verify-copy", file.name), file));
    copy.value = "";
  };
  showDraft(item);
  const opened = await refresh(item);
  if (!opened) return;
  part("message").textContent = opened.message;
  part("files").replaceChildren();
  listFiles(item, opened.files);
}

/** Shows what can change while she reads. @param {Item} item */
export async function refresh(item) {
  part("facts").replaceChildren(...factsOf(item));
  /** @type {Opened} */
  const opened = await call(`items/${item.id}`).catch((why) => ({ message: "", files: [], certificate: { Err: why.message }, replies: [] }));
  if (shown !== item.id) return null;
  // No fact stands without its certificate.
  if (opened.certificate.Err) ["facts", "verified"].forEach((id) => part(id).replaceChildren());
  part("policy").textContent = opened.policy ? `The sender’s policy: ${opened.policy}` : "";
  part("uncertified").textContent = opened.certificate.Err ?? "";
  part("certificate").textContent = opened.certificate.Ok ?? "";
  const [stored, unsure] = [true, false].map((is) => opened.replies.filter((it) => it.was_stored === is).map((it) => when(it.written_ms)).join("; "));
  part("replied").textContent = [
    stored && `You replied on ${stored}.`,
    unsure && `No bureau has confirmed your reply of ${unsure}. It may have arrived, and if you send the same again she gets it once.`,
    item.stranded && `If she has not fetched your reply, she never will: ${item.stranded}.`,
  ].filter(Boolean).join(" ");
  return opened;
}

/** @type {(item: Item, files: Listed[]) => void} */
function listFiles(item, files) {
  part("files").append(...files.slice(0, PAGE_FILES).map(({ path, size: bytes }) => el("li", {},
    el("a", { className: "text", href: route(item, "file", path), download: "" }, nameOf(path)),
    el("span", { className: "quiet" }, size(bytes)),
    el("button", { className: "plain", onclick: () => verify(item, nameOf(path), call(route(item, "verify", path), {})) }, "Verify"))));
  part("more-files").hidden = files.length <= PAGE_FILES;
  part("more-files").onclick = () => listFiles(item, files.slice(PAGE_FILES));
}

/** @type {(item: Item, name: string, asked: Promise<string>) => Promise<void>} */
async function verify(item, name, asked) {
  /** @type {(tone: string, ...words: (Node | string)[]) => unknown} */
  const tell = (tone, ...words) => shown === item.id && say("verified", tone, el("bdi", {}, name), ...words);
  tell("", " is being checked…");
  await asked.then(
    (path) => {
      const alias = nameOf(path) === name ? [] : [" as ", el("bdi", {}, nameOf(path))];
      tell("good", " is exactly what ", el("bdi", {}, item.sender), " sent", ...alias, ". The certificate holds.");
    },
    (why) => tell("bad", `: ${why.message}.`));
}

/** @param {Item} item */
function showDraft(item) {
  if (shown !== item.id) return;
  const draft = drafts.get(item.id) ?? { message: "", files: [], isSending: false, tone: "", note: "" };
  drafts.set(item.id, draft);
  const [picked, send] = [new DataTransfer(), byId("send", HTMLButtonElement)];
  draft.files.forEach((file) => picked.items.add(file));
  [reply.value, attach.files] = [draft.message, picked.files];
  reply.disabled = attach.disabled = send.disabled = draft.isSending;
  say("sent", draft.tone, draft.note);
  reply.oninput = attach.onchange = () => Object.assign(draft, { message: reply.value, files: [...(attach.files ?? [])] });
  send.onclick = async () => {
    // The second click of two may find the form emptied by the first.
    if (draft.isSending || (!draft.message && !draft.files.length)) return;
    Object.assign(draft, { isSending: true, tone: "", note: "Sealing and sending…" });
    showDraft(item);
    const outcome = await sendReply(item, draft.message, draft.files).then(
      ({ bureau }) => ({ message: "", files: [], tone: "good", note: `Your reply is sealed, and stored at ${bureau} for the reporter to fetch.` }),
      (why) => ({ tone: "bad", note: `Not confirmed: ${why.message}.` }));
    Object.assign(draft, outcome, { isSending: false });
    showDraft(item);
  };
}

/** @type {(item: Item, message: string, files: File[]) => Promise<{bureau: string}>} */
async function sendReply(item, message, files) {
  const changed = new Error("an attachment has changed since you picked it, or cannot be read. Pick it again");
  for (const file of files) if (!(await isAsPicked(file))) throw changed;
  const head = JSON.stringify({ message, files: files.map((file) => [file.name, file.size]) });
  return call(`items/${item.id}/reply`, new Blob([head, "\n", ...files])).catch((why) => {
    throw why instanceof TypeError && files.length ? changed : why;
  });
}

window.onbeforeunload = (event) => {
  if ([...drafts.values()].some((draft) => draft.message || draft.files.length)) event.preventDefault();
};
