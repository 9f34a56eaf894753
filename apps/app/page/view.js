// The shapes of what the program tells the page, as in src/view.rs, and what every part of the page uses.

import { el } from "../../web/page/web.js";

/**
 * @import { Waiver } from "../../web/page/web.js"
 * @typedef {{never: string[], more: string}} Avoided
 * @typedef {{content: "proved" | "waived" | "not_known" | "not_proved", speed: string, unproved_round_trips: number, is_count_whole: boolean}} Facts
 * @typedef {{is: "waiting", trouble: string | null} | {is: "stopped"} | {is: "stored", bureau: string, facts: Facts}} State
 * @typedef {{id: string, story: string, posted_ms: number, files: number, files_bytes: number, opening: string,
 *            policy: Avoided, state: State, is_offline: boolean, has_left: boolean, is_unasked: boolean,
 *            kept: string | null, anyway: boolean, waived: Waiver | null, would_waive: Waiver | null}} Posted
 * @typedef {{item: Posted, has_certificate: boolean, may_get_one: boolean}} Sent
 * @typedef {{id: string, posted_ms: number, is_certain: boolean}} Fallen
 * @typedef {{id: string, item: string | null, story: string, editor: string, written_ms: number, message: string,
 *            files: {path: string, size: number}[]}} Reply
 * @typedef {{network: string, key: string, town: string | null, has_passphrase: boolean, policy: Avoided, replies_policy: Avoided,
 *            items: Posted[], fallen: Fallen[], replies: Reply[], answered_ms: Record<string, number>,
 *            record: {is_kept: boolean, items: number, newest: Sent[]}, unreadable: [string, string][], damaged: string[]}} Stored
 * @typedef {{id: string, editors: string[], bytes: number, held_bytes: number, unproved_round_trips: number,
 *            trouble: string | null}} Sending
 * @typedef {{is_under_way: boolean, has_stopped: boolean, passed_over: string[], waived: Waiver | null, would_waive: Waiver | null,
 *            answered_ms: number | null, unproved_round_trips: number, trouble: string | null}} Asking
 * @typedef {{stage: "new" | "locked" | "open", home: Stored | null, connecting: string[], sending: Sending[], stall: string | null, fetched: Posted[],
 *            unanswered: Record<string, string>, waived_for_items: Waiver | null, sealed_bytes: number, asking: Asking, is_stranded: boolean, problem: string | null}} View
 */

/** @param {unknown} cause An error, or the program's words for one. */
export function sentence(cause) {
  const words = cause instanceof Error ? cause.message : String(cause);
  return words.charAt(0).toUpperCase() + words.slice(1) + (words.endsWith(".") ? "" : ".");
}

/**
 * Does what she asked in one part of the page. Its controls wait meanwhile, and its own alert tells of a failure.
 * @param {HTMLElement} part
 * @param {() => Promise<unknown>} work
 */
export async function attempt(part, work) {
  const alert = part.querySelector(":scope > [role=alert]");
  const controls = [...part.querySelectorAll("button:enabled, input:enabled, textarea:enabled")];
  const focused = document.activeElement;
  alert?.replaceChildren();
  controls.forEach((control) => control.toggleAttribute("disabled", true));
  await work().catch((cause) => alert?.replaceChildren(sentence(cause)));
  controls.forEach((control) => control.toggleAttribute("disabled", false));
  if (focused instanceof HTMLElement && document.activeElement === document.body) focused.focus();
}

/**
 * @param {HTMLFormElement} form
 * @param {() => Promise<unknown>} work
 */
export function onSubmit(form, work) {
  form.onsubmit = (event) => {
    event.preventDefault();
    attempt(form, work);
  };
}

/**
 * Plain words, with the program's own behind them.
 * @param {string} summary
 * @param {...string} causes
 */
export function why(summary, ...causes) {
  return el("details", { className: "quiet" }, el("summary", {}, summary), ...causes.map((cause) => el("p", {}, sentence(cause))));
}
