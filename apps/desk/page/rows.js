// How an item looks in a list or a thread.

import { badge, count, el, size, verdict, when } from "../../web/page/web.js";

/**
 * @typedef {{unproved: number, unclosed: number, missing: number, is_partial: boolean}} Attempts
 * @typedef {{id: string, story: string, sender: string, sender_key: string, bureau: string, written_ms: number, files: number, files_bytes: number}} Item
 * @typedef {Item & {facts: {content: string, speed: string, waived: import("../../web/page/web.js").Waiver | null, attempts: Attempts} | null, flaw: string | null, preview: string, placed_ms: number,
 *   is_read: boolean, is_unanswered: boolean, has_replied: boolean, has_unsent: boolean, answered_by: string[], is_done: boolean}} Row
 */

/** Both facts about an item. A list leaves out a count of none. @type {(row: Row, isBrief?: boolean) => HTMLElement[]} */
export function factsOf({ facts, flaw }, isBrief = false) {
  if (!facts) return [flaw ? badge("bad", "Certificate FAILS") : badge("warn", "No certificate")];
  const { unproved, unclosed, missing, is_partial } = facts.attempts;
  const isOpen = unclosed || missing || is_partial;
  const trips = `${isBrief ? unproved.toLocaleString("en") : count(unproved, "round trip")} Unproved`;
  const content = verdict(facts, facts.waived);
  if (isBrief && !unproved && !isOpen) return content;
  return [...content, badge(unproved || isOpen ? "warn" : "", isOpen ? `At least ${trips}` : trips)];
}

/** The time if it is today's, and otherwise the day. @param {number} unixMillis */
function briefly(unixMillis) {
  const [then, now] = [new Date(unixMillis), new Date()];
  if (then.toDateString() === now.toDateString()) return then.toLocaleTimeString(undefined, { timeStyle: "short" });
  return then.toLocaleDateString(undefined, { day: "numeric", month: "short", year: then.getFullYear() === now.getFullYear() ? undefined : "numeric" });
}

/** @type {(row: Row, open: () => unknown) => HTMLButtonElement} */
export function drawRow(row, open) {
  const answerers = [...(row.has_replied ? ["you"] : []), ...row.answered_by];
  return el("button", { className: `entry ${row.is_read ? "" : "unread"}`, value: row.id, onclick: open },
    el("span", { className: "head" },
      !row.is_read && el("span", { className: "unseen" }, "Unread: "),
      el("bdi", { className: "who" }, row.sender),
      el("bdi", { className: "quiet grow" }, row.story),
      el("span", { className: "quiet", title: when(row.written_ms) }, briefly(row.written_ms))),
    el("span", { className: "preview text" }, row.preview),
    el("span", { className: "row" },
      ...factsOf(row, true),
      row.files > 0 && badge("", `${count(row.files, "file")}, ${size(row.files_bytes)}`),
      row.has_unsent && badge("bad", "Reply not confirmed"),
      answerers.length > 0 ? badge("answer text", `Answered by ${answerers.join(", ")}`) : row.is_done && badge("answer", "Done")));
}
