// The keyboard. A key presses one of the page's own controls, so it does nothing that a click could not.

import { byId } from "../../web/page/web.js";
import { focusList, relist, step } from "./list.js";

const part = (/** @type {string} */ id) => byId(id, HTMLElement);

/**
 * Does some work, and says at the top of the page if it fails.
 * @param {() => Promise<unknown>} work
 * @param {boolean} isHers Whether she asked for it, so that an earlier failure is over.
 */
export async function attempt(work, isHers = true) {
  const failure = document.getElementById("failure");
  if (isHers) failure?.replaceChildren();
  await work().catch((why) => failure?.replaceChildren(`That may not have been done: ${why.message}.`));
}

/** @type {(selector: string) => () => void} */
const press = (selector) => () => {
  const control = /** @type {HTMLElement} */ (document.querySelector(selector));
  if (control.checkVisibility()) control.click();
};

function back() {
  part("back").click();
}

async function leaveSearch() {
  part("search").blur();
  await relist();
  if (document.activeElement === document.body) focusList();
}

/** @type {Record<string, () => unknown>} */
const KEYS = {
  j: () => step(1),
  k: () => step(-1),
  "/": () => {
    back();
    byId("search", HTMLInputElement).select();
    part("search").focus();
  },
  1: press("#only > [value='']"),
  2: press("#only > [value=unread]"),
  3: press("#only > [value=unanswered]"),
  r: () => part("reply").focus(),
  w: press("#write"),
  u: press("#unread-it"),
  e: press("#done"),
  Delete: press("#remove"),
  "?": () => part("show-keys").click(),
  Escape: back,
};

/** @param {KeyboardEvent} event */
function meaning({ key, target, ctrlKey, metaKey, altKey, repeat }) {
  if (target === part("reply") && key === "Enter" && (ctrlKey || metaKey)) return repeat ? () => {} : press("#send");
  if (ctrlKey || metaKey || altKey) return null;
  if (target === part("search") && ["Enter", "ArrowDown", "Escape"].includes(key)) return leaveSearch;
  if (target instanceof Element && target.matches("input, textarea, select, #answer *")) return key === "Escape" ? back : null;
  if (target instanceof Node && part("items").contains(target)) key = { ArrowDown: "j", ArrowUp: "k" }[key] ?? key;
  return Object.hasOwn(KEYS, key) && (!repeat || "jk".includes(key)) ? KEYS[key] : null;
}

export function listenToKeys() {
  document.onkeydown = (event) => {
    const act = !event.isComposing && !document.querySelector("dialog[open], #stopped") && meaning(event);
    if (!act) return;
    event.preventDefault();
    act();
  };
}
