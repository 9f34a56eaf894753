// One item: reading it, and saving and verifying its files.

import { byId, call, count, el, size, when } from "../../web/page/web.js";
import { showDraft } from "./reply.js";

/**
 * @typedef {{unproved: number, unclosed: number, missing: number, is_partial: boolean}} Attempts
 * @typedef {{id: string, story: string, sender: string, bureau: string, written_ms: number, files: number, files_bytes: number,
 *   facts: {content: "proved" | "not_known" | "not_proved", speed: string, attempts: Attempts} | null, flaw: string | null, stranded?: string}} Item
 * @typedef {{path: string, size: number, flaw: string | null}} Listed
 * @typedef {{message: string, files: Listed[], flaw: string | null, certificate: {Ok?: string, Err?: string}, policy?: string | null,
 *   replies: {written_ms: number, was_stored: boolean}[]}} Opened
 */

const PAGE_FILES = 500;
const AGAIN = "Once an item’s folder is moved away, the desk fetches it again if a bureau still has it.";
const copy = byId("copy", HTMLInputElement);
/** @type {(id: string) => HTMLElement} */
const part = (id) => byId(id, HTMLElement);
let [shown, drawn] = ["", ""];

/** Both facts about an item. @type {(item: Item, isBrief?: boolean) => HTMLElement[]} */
export function factsOf({ facts, flaw }, isBrief = false) {
  /** @type {(tone: string, text: string) => HTMLElement} */
  const badge = (tone, text) => el("span", { className: `badge ${tone}` }, text);
  if (!facts) return [flaw ? badge("bad", "Certificate FAILS") : badge("warn", "No certificate")];
  const { unproved, unclosed, missing, is_partial } = facts.attempts;
  const isOpen = unclosed || missing || is_partial;
  const trips = `${isBrief ? unproved.toLocaleString("en") : count(unproved, "round trip")} Unproved`;
  return [
    facts.content === "proved" ? badge("good", `All content Proved ${facts.speed.replaceAll("_", " ")}`)
      : badge("bad", facts.content === "not_known" ? "Content NOT KNOWN to be Proved" : "Content NOT all Proved"),
    badge(unproved || isOpen ? "warn" : "", isOpen ? `At least ${trips}` : trips),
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
  [shown, drawn] = [item.id, ""];
  [part("nothing").hidden, part("item").hidden, part("more-files").hidden] = [true, false, true];
  ["message", "policy", "files", "verified", "certificate", "uncertified", "altered", "replied"].forEach((id) => part(id).replaceChildren());
  part("sender").textContent = item.sender;
  part("about").replaceChildren(el("bdi", {}, item.story), ` · written ${when(item.written_ms)} · stored at ${item.bureau} · ${item.id.slice(0, 6)}`);
  offer(byId("save-certificate", HTMLAnchorElement), item, "certificate.json");
  offer(byId("save-listing", HTMLAnchorElement), item, "files.json");
  copy.onchange = () => {
    for (const file of [...(copy.files ?? [])]) verify(item, file.name, call(route(item, "verify-copy", file.name), file));
    copy.value = "";
  };
  showDraft(item);
  await refresh(item);
}

/** Shows what can change while she reads. @param {Item} item */
export async function refresh(item) {
  part("facts").replaceChildren(...factsOf(item));
  /** @type {Opened} */
  const opened = await call(`items/${item.id}`).catch((why) => ({ message: "", files: [], flaw: null, certificate: { Err: why.message }, replies: [] }));
  if (shown !== item.id) return;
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
  const flawed = opened.files.filter((file) => file.flaw).length;
  const flaws = [opened.flaw, flawed && `${count(flawed, "file")} of it ${flawed > 1 ? "are" : "is"} no longer as it was sent`].filter(Boolean);
  part("altered").textContent = flaws.length ? `On this computer, ${flaws.join(", and ")}. ${AGAIN}` : "";
  // Drawing the same again would take her selection from her.
  if (drawn === (drawn = JSON.stringify([opened.message, opened.files]))) return;
  part("message").textContent = opened.message;
  part("files").replaceChildren();
  listFiles(item, opened.files);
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
      (why) => shown === item.id && say("verified", "bad", el("bdi", {}, nameOf(path)), ` was not saved: ${why.message}.`));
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
  const tell = (tone, ...words) => shown === item.id && say("verified", tone, el("bdi", {}, name), ...words);
  tell("", " is being checked…");
  await asked.then(
    (path) => {
      const alias = nameOf(path) === name ? [] : [" as ", el("bdi", {}, nameOf(path))];
      tell("good", " is exactly what ", el("bdi", {}, item.sender), " sent", ...alias, ". The certificate holds.");
    },
    (why) => tell("bad", `: ${why.message}.`));
}
