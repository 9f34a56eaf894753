// What both pages use: making elements, calling the program, and writing sizes and times.

const STOPPED = "Alibi has stopped. Close this tab, and start Alibi again.";

// Once the program has gone, any user of the machine may take its port. So while `live` is cut off, calls wait for this.
let reached = Promise.resolve(true);

const keeper = /** @type {any} */ (window).trustedTypes?.createPolicy("keeper", { createScriptURL: () => "keeper.js" });
// A private window may allow no worker, but is never restored.
navigator.serviceWorker?.register(keeper?.createScriptURL("") ?? "keeper.js").catch(() => {});

// The first click of two may move another control under the pointer, or empty a form. So only it counts, and a held key
// presses once. A control that is meant to be pressed in a row has the class `repeats`.
/** @type {(event: Event, isRepeat: boolean) => void} */
function dropRepeat(event, isRepeat) {
  if (!isRepeat || !(event.target instanceof Element) || !event.target.closest(":is(a, button, svg):not(.repeats)")) return;
  event.preventDefault();
  event.stopPropagation();
}
addEventListener("click", (event) => dropRepeat(event, event.detail > 1), true);
addEventListener("keydown", (event) => dropRepeat(event, event.repeat && event.key === "Enter"), true);

/** The program may or may not have done what it was asked. */
export class Unanswered extends Error {
  message = "Alibi did not answer this page";
}

/**
 * Makes an element. A string among its children is always text, and `false` or `null` is left out.
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Partial<HTMLElementTagNameMap[K]>} properties
 * @param {...(Node | string | false | null | undefined)} children
 * @returns {HTMLElementTagNameMap[K]}
 */
export function el(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flatMap((child) => child || []));
  return element;
}

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} kind
 */
export function byId(id, kind) {
  const element = document.getElementById(id);
  if (!(element instanceof kind)) throw new Error(`the page has no ${kind.name} called ${id}`);
  return element;
}

/** @type {WeakMap<Element, string>} */
const drawnFrom = new WeakMap();

/**
 * Draws one child for each of some distinct values. One whose value is unchanged stays, with what she has selected or opened in it.
 * @template T
 * @param {HTMLElement} parent
 * @param {T[]} values
 * @param {(value: T) => HTMLElement} draw
 */
export function redraw(parent, values, draw) {
  const wanted = new Map(values.map((value) => [JSON.stringify(value), value]));
  [...parent.children].filter((child) => !wanted.has(drawnFrom.get(child) ?? "")).forEach((child) => child.remove());
  const kept = new Map([...parent.children].map((child) => [drawnFrom.get(child), child]));
  [...wanted].forEach(([text, value], place) => {
    const child = kept.get(text) ?? draw(value);
    drawnFrom.set(child, text);
    if (parent.children[place] !== child) parent.insertBefore(child, parent.children[place] ?? null);
  });
}

/**
 * Gets a route's JSON, or with a body posts to it. A `Blob` goes as it is, and anything else as JSON.
 * A failure is thrown in the program's own words, or as `Unanswered`.
 * @param {string} route Without a leading slash.
 * @param {unknown} [body]
 * @returns {Promise<any>}
 */
export async function call(route, body) {
  /** @type {RequestInit} */
  let request = {};
  if (body instanceof Blob) request = { method: "POST", body };
  else if (body !== undefined) request = { method: "POST", body: JSON.stringify(body), headers: { "content-type": "application/json" } };
  if (!(await reached)) throw new Error(STOPPED);
  const unanswered = () => Promise.reject(new Unanswered());
  const response = await fetch(route, request).catch(unanswered);
  const text = await response.text().catch(unanswered);
  if (!response.ok) throw new Error(text || response.statusText);
  return text ? JSON.parse(text) : null;
}

/**
 * Calls `show` with the state of a `live` route, now and after each change. The page says so when the program stops.
 * @param {string} route
 * @param {(state: any) => void} show
 */
export function live(route, show) {
  /** @type {string | undefined} */
  let watchword;
  /** @param {((isReached: boolean) => void) | null} awaited */
  function connect(awaited) {
    const socket = new WebSocket(new URL(route, location.href).href.replace("http", "ws"));
    socket.onclose = () => {
      reached = Promise.resolve(false);
      awaited?.(false);
      showStopped();
    };
    socket.onmessage = (first) => {
      socket.onmessage = null;
      if (first.data !== (watchword ??= first.data)) return socket.close();
      awaited?.(true);
      socket.onmessage = (message) => show(JSON.parse(message.data));
      // A browser also closes it when the machine sleeps.
      socket.onclose = () => (reached = new Promise(connect));
    };
  }
  connect(null);
}

/**
 * @typedef {{title: string, message: string, files: string[], mayHaveGone: boolean}} Unsent
 * @type {() => Unsent[]}
 */
let unsent = () => [];

/** Takes what gives all of her drafts, for when the program stops. @param {() => Unsent[]} drafts */
export function keepDrafts(drafts) {
  unsent = drafts;
}

/**
 * The tab leaves the program's address, since a reload would ask whoever has taken its port.
 * Only what she was writing goes along, so that she can copy it.
 */
function showStopped() {
  if (document.getElementById("stopped")) return;
  const drafts = unsent().filter(({ message, files }) => message || files.length).map(({ title, message, files, mayHaveGone }) => el("label", {},
    el("p", {}, title, mayHaveGone && ". It may have gone, so look before you send it again."),
    message && el("textarea", { rows: 8, cols: 80 }, message),
    files.length > 0 && el("p", {}, `With: ${files.join(", ")}`)));
  document.head.replaceChildren(el("title", {}, document.title), el("link", { rel: "icon", href: "data:," }));
  document.body.replaceChildren(el("p", { id: "stopped" }, STOPPED), ...drafts);
  window.onbeforeunload = null;
  location.replace(URL.createObjectURL(new Blob([document.documentElement.outerHTML], { type: "text/html;charset=utf-8" })));
}

/**
 * A browser refuses to send a file that has changed since she picked it, unless it was empty then.
 * @param {File} file
 * @param {() => Promise<File>} again Gives a dropped file as it is now.
 */
export async function isAsPicked(file, again = async () => file) {
  return file.size > 0 || again().then(async (now) => !now.size && !(await now.text())).catch(() => false);
}

/** Whether a browser would still send it. It is slow for many files, so it is for finding a failure's cause. @param {File} file */
export const isReadable = (file) => file.slice(0, 1).arrayBuffer().then(() => true, () => false);

/**
 * @param {string} name
 * @param {() => void} remove
 */
export function chip(name, remove) {
  const cross = el("button", { type: "button", ariaLabel: `Remove ${name}`, onclick: remove }, "×");
  return el("span", { className: "badge chip" }, el("span", { className: "text" }, name), cross);
}

/** @type {(tone: string, words: string) => HTMLElement} */
export const badge = (tone, words) => el("span", { className: `badge ${tone}` }, words);

/** @typedef {{never: string[], areas: boolean, never_twice: boolean}} Waiver */

const regions = new Intl.DisplayNames("en", { type: "region" });

/** All that a waiver names. @type {(waiver: Waiver, names?: Record<string, string>) => string} */
export function waived({ never, areas, never_twice }, names = {}) {
  const parts = never.map((code) => names[code] ?? regions.of(code) ?? code).sort();
  return new Intl.ListFormat("en-GB").format([...parts, ...(areas ? ["the drawn areas"] : []), ...(never_twice ? ["never-twice"] : [])]);
}

/**
 * What is known of an item's content. Both pages word it here, so neither can call an item Proved and leave out what was waived.
 * @type {(facts: {content: string, speed: string}, waiver: Waiver | null, names?: Record<string, string>) => HTMLElement[]}
 */
export function verdict({ content, speed }, waiver, names) {
  const how = speed.replaceAll("_", " ");
  if (content === "proved" && !waiver) return [badge("good", `All content Proved ${how}`)];
  if (content === "waived" && waiver) return [badge("warn waived", `Waived: ${waived(waiver, names)}. The rest Proved ${how}`)];
  const failure = badge("bad", content === "not_proved" ? "Content NOT all Proved" : "Content NOT KNOWN to be Proved");
  return waiver ? [failure, badge("warn waived", `Waived: ${waived(waiver, names)}`)] : [failure];
}

/**
 * Makes a function that does this work after any that is under way. The calls that come meanwhile share one run.
 * @param {() => Promise<unknown>} work
 */
export function oneAtATime(work) {
  /** @type {{last: Promise<unknown>, next: Promise<unknown> | null}} */
  const runs = { last: Promise.resolve(), next: null };
  const run = () => {
    runs.next = null;
    return work();
  };
  return () => (runs.next ??= runs.last = runs.last.then(run, run));
}

/** @param {number} bytes */
export function size(bytes) {
  const power = [1e3, 1e6, 1e9].filter((step) => bytes >= step).length;
  return power ? `${(bytes / 1000 ** power).toFixed(1)} ${["kB", "MB", "GB"][power - 1]}` : count(bytes, "byte");
}

/**
 * @param {number} number
 * @param {string} thing
 */
export function count(number, thing) {
  return `${number.toLocaleString("en")} ${thing}${number === 1 ? "" : "s"}`;
}

/** @param {number} unixMillis */
export function when(unixMillis) {
  return new Date(unixMillis).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}
