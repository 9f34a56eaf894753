// The alerts, and the live view of each story.

import { badge, byId, call, count, el, waived, when } from "../../web/page/web.js";

/**
 * @typedef {{id: string, event: string | null, story: string | null, sender: string, sender_key: string, bureau: string, day: string, seen_ms: number, is_live: boolean, words: string}} Alert
 * @typedef {import("../../web/page/web.js").Waiver} Waiver
 * @typedef {{ends: string, time_us: number, limit_us: number | null}} Stage
 * @typedef {{name: string, bureau: string, heard_ms: number, waived: Waiver | null, stages: Stage[]}} Reporter
 * @typedef {{label: string | null, total: number[], bars: Record<string, number[]>, waived: Waiver | null, reporters: Reporter[]}} Story
 */

const BAR_MS = 5_000;
const BARS = 60;
/** So many alerts of one event share a row. */
const MANY = 3;
let drawnAlerts = "";

/** @param {{is_watching: boolean, alerts: Alert[], stories: Story[], troubles: string[]}} state */
export function showWatch({ is_watching, alerts, stories, troubles }) {
  const [tone, textContent] = is_watching ? ["good", "Watching for diversions"] : ["warn", "Not in touch with the log"];
  Object.assign(byId("watching", HTMLElement), { className: `badge ${tone}`, textContent });
  byId("watch-troubles", HTMLElement).textContent = troubles.join("\n");
  byId("calm", HTMLElement).hidden = stories.length > 0;
  stories.sort((one, other) => (one.label ?? "").localeCompare(other.label ?? ""));
  byId("stories", HTMLElement).replaceChildren(...stories.map(storyRow));

  // A screen reader speaks the alerts each time that they are drawn.
  const ids = alerts.map((alert) => alert.id);
  if (drawnAlerts === (drawnAlerts = ids.join())) return;
  document.title = alerts.length ? `(${alerts.length}) Alert · Alibi desk` : "Alibi desk";
  byId("alerts", HTMLElement).hidden = !alerts.length;
  byId("alert-list", HTMLElement).replaceChildren(...eventsOf(alerts).flatMap(eventRows));
  byId("clear", HTMLElement).onclick = () => call("clear", ids);
}

/** @param {Alert[]} alerts */
function eventsOf(alerts) {
  /** @type {Map<string, Alert[]>} */
  const events = new Map();
  for (const alert of alerts) events.set(alert.event ?? alert.id, [...(events.get(alert.event ?? alert.id) ?? []), alert]);
  return [...events.values()];
}

/** @param {Alert[]} alerts */
function eventRows(alerts) {
  if (alerts.length < MANY) return alerts.map(alertRow);
  const reporters = count(new Set(alerts.map((alert) => alert.sender_key)).size, "reporter");
  const words = alerts[0].is_live ? `at once, ${when(alerts[0].seen_ms)}. One relay or link may have failed them all` : "while the desk was not watching";
  return el("li", {}, el("details", {},
    el("summary", {}, el("strong", {}, `${count(alerts.length, "alert")} of ${reporters}`), ` ${words}.`),
    el("ul", { className: "list" }, ...alerts.map(alertRow))));
}

/** @param {Alert} alert */
function alertRow({ story, sender, bureau, day, seen_ms, is_live, words }) {
  const time = is_live ? when(seen_ms) : `${day}, while the desk was not watching`;
  return el("li", {}, el("p", {},
    el("strong", {}, el("bdi", {}, sender)), ", sending ", story && el("bdi", {}, `“${story}”`), ` to ${bureau}: ${words}. `,
    el("span", { className: "quiet" }, time)));
}

/** @param {Story} story */
function storyRow({ label, total: [proved, unproved], bars, waived: waiver, reporters }) {
  const last = Math.floor(Date.now() / BAR_MS);
  const recent = Array.from({ length: BARS }, (_, place) => bars[(last - BARS + 1 + place) * BAR_MS] ?? [0, 0]);
  const most = Math.max(...recent.map(([good, bad]) => good + bad));
  const chart = recent.map(([good, bad]) => {
    const bar = el("span");
    if (good + bad === 0) return bar;
    bar.style.height = `${Math.max(8, (100 * (good + bad)) / most)}%`;
    bar.style.background = `linear-gradient(var(--bad) ${bad ? Math.max(8, (100 * bad) / (good + bad)) : 0}%, var(--accent) 0)`;
    return bar;
  });
  return el("li", {},
    el("h3", { className: "text" }, label ?? "No story"),
    el("p", { className: "quiet" }, `${count(proved, "round trip")} Proved, ${unproved.toLocaleString("en")} Unproved`),
    waiver && badge("warn waived", `Waived in some: ${waived(waiver)}`),
    el("div", { className: "bars", title: "Round trips in the last five minutes. The Unproved are red." }, ...chart),
    ...reporters.sort((one, other) => one.name.localeCompare(other.name)).map(reporterRow));
}

/** @param {Reporter} reporter */
function reporterRow({ name, bureau, heard_ms, waived: waiver, stages }) {
  const minutes = Math.floor((Date.now() - heard_ms) / 60_000);
  /** @type {(us: number) => string} */
  const ms = (us) => (us / 1000).toFixed(1);
  return el("div", {},
    el("p", { className: "row" }, el("span", { className: "grow" }, el("bdi", {}, name), ` to ${bureau}`),
      el("span", { className: "quiet" }, minutes > 59 ? when(heard_ms) : minutes > 0 ? `${minutes} min ago` : "just now")),
    waiver && badge("warn waived", `Waived: ${waived(waiver)}`),
    ...stages.map(({ ends, time_us, limit_us }, number) => el("div", { className: "stage quiet", title: ends },
      `Stage ${number + 1}: ${ms(time_us)} ms${limit_us === null ? "" : `, of at most ${ms(limit_us)}`}`,
      limit_us !== null && el("meter", { max: limit_us + 1, high: limit_us, optimum: 0, value: time_us }))));
}
