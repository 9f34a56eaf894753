// Writing an item, adding files, and posting it.

import { Unanswered, byId, call, chip, count, el, isAsPicked, isReadable, keepDrafts, redraw, size } from "../../web/page/web.js";
import { hasPolicy, inWords, policy, settled, unadded } from "./countries.js";
import { attempt, onSubmit } from "./view.js";

/** @typedef {{path: string, file: File, again?: () => Promise<File>}} Found */

const PART_BYTES = 4 << 20;
/** A browser allows six connections. */
const PARTS_AT_ONCE = 4;
const MOST_NAMED = 20;
const NUMBER = / \(\d+\)(?=(\.[^.]*){0,2}$)/;

const form = byId("compose", HTMLFormElement);
const [story, message] = [byId("story", HTMLInputElement), byId("message", HTMLTextAreaElement)];
const anyway = byId("anyway", HTMLInputElement);
const [zone, sealing] = [byId("drop", HTMLElement), byId("sealing", HTMLProgressElement)];

/** @type {Set<Found[]>} Each file or folder that she has added. */
const attached = new Set();
/** @type {Set<string>} The folders that she has been told seem empty, since she last posted. */
const doubted = new Set();
/** @type {import("./view.js").Posted | null} An item that she is writing again, whose files go too. */
let earlier = null;
/** @type {{ticket: number, draft: string} | null} A try at posting, until the program has said what became of it. */
let unsure = null;
let hasPosted = false;
/** When she posted the item that she last wrote again. A waiver changes its id. */
let rewritten_ms = 0;
/** When she posted the newest that is listed, and the one that was so before her latest try at posting. */
let [newest_ms, before_ms] = [0, Infinity];

/** @param {import("./view.js").View} view @param {import("./view.js").Stored} home */
export function showCompose(view, home) {
  const stories = new Set([...home.items, ...view.fetched, ...home.record.newest.map((sent) => sent.item), ...home.replies].map((known) => known.story));
  redraw(byId("stories", HTMLElement), [...stories], (value) => el("option", { value }));
  sealing.value = view.sealed_bytes;
  byId("still-waits", HTMLElement).hidden = !home.items.some((item) => item.posted_ms === rewritten_ms && item.state.is !== "stored");
  newest_ms = home.items.reduce((newest, item) => Math.max(newest, item.posted_ms), 0);
}

/** Repeats how the item stands that she has just posted. Call it once her items are drawn. */
export function showPosted() {
  const row = newest_ms > before_ms ? document.querySelector("#items > li") : null;
  const parts = [...row?.querySelectorAll(".standing, .facts, .behind, :scope > .notice") ?? []];
  const [shown, words] = [byId("just-posted", HTMLElement), parts.length ? ["What you have just posted:"] : []];
  if (shown.textContent === [...words, ...parts.map((part) => part.textContent)].join("")) return;
  shown.replaceChildren(...words, ...parts.map((part) => part.cloneNode(true)));
}

/** Puts an item that cannot go back in the form, with its files. @param {import("./view.js").Posted} item */
export async function writeAgain(item) {
  const words = await call(`items/${item.id}/message`);
  if (message.disabled) throw new Error("first let the item that you are posting be sealed");
  if ((message.value || earlier) && !confirm("Replace what you are writing?")) return;
  const isWeaker = item.policy.never.some((code) => !policy().never.includes(code)) || ![policy().more, ""].includes(item.policy.more);
  if (isWeaker && !confirm(`That item was ${inWords(item.policy, Infinity)}. The new one will avoid only what you choose on this page.`)) return;
  [story.value, message.value, earlier, anyway.checked] = [item.story, words, item.files ? item : null, false];
  rewritten_ms = item.posted_ms;
  byId("still-waits", HTMLElement).hidden = false;
  draw();
  story.focus();
}

/** Whether what she is writing needs this item's files. @param {string} id */
export const drawsOn = (id) => earlier?.id === id;
export const hasDraft = () => message.value !== "" || attached.size > 0 || earlier !== null;
/** Whether any of her tabs has one. Each that has holds a lock. */
export const anyHasDraft = async () => hasDraft() || Boolean((await navigator.locks.query()).held?.length);

/** @type {((value: unknown) => void) | null} */
let endDraft = null;

function showDraft() {
  if (hasDraft() === Boolean(endDraft)) return;
  endDraft?.(null);
  endDraft = null;
  if (!hasDraft()) return;
  const ended = new Promise((end) => (endDraft = end));
  navigator.locks.request("draft", { mode: "shared" }, () => ended);
}

/** @param {Found[]} files */
const bytesOf = (files) => files.reduce((sum, { file }) => sum + file.size, 0);

/** Each thing that goes with the message, and what takes it off. @returns {[string, () => unknown][]} */
function enclosures() {
  /** @type {[string, () => unknown][]} */
  const all = [...attached].map((files) => {
    const [name, inner] = files[0].path.split("/");
    return [[name, inner && count(files.length, "file"), size(bytesOf(files))].filter(Boolean).join(" · "), () => attached.delete(files)];
  });
  if (earlier) all.push([`From your earlier item · ${count(earlier.files, "file")} · ${size(earlier.files_bytes)}`, () => (earlier = null)]);
  return all;
}

function draw() {
  const chips = enclosures().map(([name, remove]) => chip(name, () => {
    remove();
    draw();
  }));
  byId("attached", HTMLElement).replaceChildren(...chips);
  byId("metadata", HTMLElement).hidden = !chips.length;
  showDraft();
}

/**
 * @param {FileSystemEntry} entry
 * @param {string} path
 * @param {string[]} empty Gets the path of each folder that seems so.
 * @returns {Promise<Found[]>}
 */
async function filesOf(entry, path, empty) {
  // A browser gives no name in place of one that is not UTF-8.
  if (!entry.name) throw new Error();
  if (entry.isFile) {
    /** @type {() => Promise<File>} */
    const again = () => new Promise((found, failed) => /** @type {FileSystemFileEntry} */ (entry).file(found, failed));
    return [{ path, file: await again(), again }];
  }
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  /** @type {Found[][]} */
  const all = [];
  for (;;) {
    /** @type {FileSystemEntry[]} A reader gives only some at a time. */
    const some = await new Promise((read, failed) => reader.readEntries(read, failed));
    if (!some.length && !all.length) empty.push(path);
    if (!some.length) return all.flat();
    all.push(...(await Promise.all(some.map((inner) => filesOf(inner, `${path}/${inner.name}`, empty)))));
  }
}

/** @param {string[]} paths @param {string} kind */
function named(paths, kind) {
  const more = paths.length > MOST_NAMED ? ` and ${count(paths.length - MOST_NAMED, `other ${kind}`)}` : "";
  return paths.slice(0, MOST_NAMED).map((path) => `“${path}”`).join(", ") + more;
}

/** @param {FileSystemEntry[]} entries */
async function addDropped(entries) {
  const failures = [];
  // Chromium calls the second `a.jpg` of one drop `a (1).jpg`, and hides its true name.
  const names = new Set(entries.map((entry) => entry.name));
  const plain = (/** @type {FileSystemEntry} */ { name }) => name.replace(NUMBER, "");
  const numbered = entries.filter((entry) => entry.isFile && plain(entry) !== entry.name && names.has(plain(entry)));
  // She cannot tell which it took for the first, so that one is left out too.
  const unsure = new Set(numbered.flatMap((entry) => [plain(entry), entry.name]));
  if (unsure.size) {
    failures.push(`Left out, since your browser numbers files of one name: ${named([...unsure], "file")}. Add these with “Choose files”, or in separate drops`);
  }
  for (const entry of entries.filter((entry) => !unsure.has(entry.name))) {
    /** @type {string[]} A browser shows a folder that she may list but not enter as empty, so only she can tell. */
    const empty = [];
    const files = await filesOf(entry, entry.name, empty).catch(() => null);
    if (files?.length && empty.some((path) => !doubted.has(path))) {
      empty.sort().forEach((path) => doubted.add(path));
      failures.push(`“${entry.name}” was left out: your browser finds nothing in ${named(empty, "folder")}. If that is right, drop it again. If not, you lack permission to enter there`);
    } else if (files?.length) attached.add(files.sort((a, b) => (a.path < b.path ? -1 : 1)));
    else failures.push(`“${entry.name}” was left out: ${files ? "there is no file in it" : "not all of it can be read, or a name in it is not UTF-8. Pack it into an archive"}`);
  }
  draw();
  if (failures.length) throw new Error(failures.join(". "));
}

/** It takes no folders, since a browser's chooser leaves some of their files out unseen. */
function choose() {
  const picker = el("input", { type: "file", multiple: true });
  picker.onchange = () => {
    for (const file of picker.files ?? []) attached.add([{ path: file.name, file }]);
    draw();
  };
  picker.click();
}

/** @param {number} ticket @param {Blob} body */
async function sendParts(ticket, body) {
  let next = 0;
  const sendSome = async () => {
    for (let number; (number = next++) * PART_BYTES < body.size; ) {
      await call(`parts/${ticket}/${number}`, body.slice(number * PART_BYTES, (number + 1) * PART_BYTES));
    }
  };
  await Promise.all(Array.from({ length: PARTS_AT_ONCE }, sendSome));
}

/** @param {string} path */
const changed = (path) => new Error(`nothing was posted: “${path}” has changed or cannot be read. Remove it, and add it again`);

/** Ends a try whose answer was lost, and gives whether it was posted. @param {number} ticket */
async function settle(ticket) {
  const item = await call("withdraw", ticket).catch((cause) => {
    throw new Error(`${cause.message}, so it may have been posted. Press Post again: it goes only once`);
  });
  unsure = null;
  return item !== null;
}

/** @param {object} letter @param {Found[]} files @param {string} draft */
async function seal(letter, files, draft) {
  // The browser reads the files as it sends them.
  const body = new Blob(files.map(({ file }) => file));
  const ticket = await call("begin", letter);
  Object.assign(sealing, { hidden: false, max: body.size, value: 0 });
  unsure = { ticket, draft };
  try {
    // A part that the program refused leaves the cause to `post`.
    await sendParts(ticket, body).catch((cause) => cause instanceof Unanswered && Promise.reject(cause));
    await call("post", ticket);
    unsure = null;
  } catch (cause) {
    if (await settle(ticket)) return;
    if (!(cause instanceof Unanswered)) throw cause;
    for (const { path, file } of files) if (!(await isReadable(file))) throw changed(path);
    throw new Error(`nothing was posted: ${cause.message}. Press Post again`);
  } finally {
    sealing.hidden = true;
  }
}

async function post() {
  if (hasPosted && !hasDraft()) return message.focus();
  const [shown, began_ms] = [policy().never, newest_ms];
  await settled();
  if (unadded()) throw new Error(`nothing was posted: “${unadded()}” is not among your countries. Add it from the list, or clear it`);
  if (!hasPolicy()) throw new Error("first choose the countries to avoid");
  const files = [...attached].flat();
  const listed = [...attached].map((some) => some.map(({ path, file }) => [path, file.size]));
  const letter = { story: story.value.trim(), message: message.value, never: [...shown, ...policy().never], anyway: anyway.checked, files: listed, earlier: earlier?.id };
  const [draft, last] = [JSON.stringify([letter, files.map(({ file }) => file.lastModified)]), unsure];
  if (last && (await settle(last.ticket))) {
    if (last.draft !== draft) throw new Error("your last try was posted, as it was before your changes. Press Post to send this as another item");
  } else {
    for (const { path, file, again } of files) if (!(await isAsPicked(file, again))) throw changed(path);
    await seal(letter, files, draft);
  }
  [message.value, earlier, hasPosted, anyway.checked] = ["", null, true, false];
  attached.clear();
  doubted.clear();
  draw();
  before_ms = began_ms;
  showPosted();
}

// A browser would leave the page for a file that is dropped beside the zone, so all of the page takes it.
document.ondragover = (event) => {
  if (!event.dataTransfer?.types.includes("Files")) return;
  event.preventDefault();
  const takes = zone.checkVisibility() && !message.disabled;
  event.dataTransfer.dropEffect = takes ? "copy" : "none";
  zone.classList.toggle("over", takes);
};
document.ondragleave = () => zone.classList.remove("over");
document.ondrop = (event) => {
  if (!event.dataTransfer?.types.includes("Files")) return;
  event.preventDefault();
  zone.classList.remove("over");
  const entries = [...event.dataTransfer.items].flatMap((item) => item.webkitGetAsEntry() ?? []);
  attempt(form, () => addDropped(entries));
};
byId("pick-files", HTMLElement).onclick = choose;
message.oninput = showDraft;
story.onkeydown = (/** @type {KeyboardEvent} */ event) => {
  if (event.key !== "Enter" || event.isComposing) return;
  event.preventDefault();
  message.focus();
};
onSubmit(form, post);
form.onreset = () => {
  earlier = null;
  attached.clear();
};
keepDrafts(() => (message.checkVisibility()
  ? [{ title: "What you were writing", message: message.value, files: enclosures().map(([name]) => name), mayHaveGone: unsure !== null }]
  : []));
