// The countries that she avoids, and whether that could be proved from her town.

import { byId, call, chip, el, waived } from "../../web/page/web.js";
import { CountryMap } from "./map.js";
import { onSubmit, sentence, why } from "./view.js";

/** @typedef {{bureaus: {name: string, spare_us: number | null, problem: string | null}[], in_the_way: string[], waiver: import("../../web/page/web.js").Waiver | null}} Forecast */

const MOST_NAMED = 6;
/** Clicks that come sooner than this after another share its forecast. */
const SETTLE_MS = 300;
const RETRY_MS = 15_000;
/** A forecast is asked again after this long, since the network may have changed or gone. */
const RENEW_MS = 30_000;

/** @type {Record<string, string>[]} */
export const [names, outlines] = await Promise.all([call("countries"), call("app/page/map.json")]);
const map = new CountryMap(byId("map", SVGSVGElement), outlines, names, toggle);
const [town, typed] = [byId("town", HTMLInputElement), byId("country", HTMLInputElement)];
const [link, alert] = [byId("link", HTMLSelectElement), byId("not-avoided", HTMLElement)];
const anyway = byId("anyway", HTMLInputElement);

/** @type {import("./view.js").Avoided} */
let saved = { never: [], more: "" };
/** @type {string | null | undefined} */
let savedTown;
/** @type {Map<string, boolean>} The countries that she has just added or removed, until her home shows them so. */
const changed = new Map();
/** @type {Promise<unknown> | null} Her changes are saved one after another. */
let saving = null;
/** @type {Promise<unknown>} */
let reading = Promise.resolve();
/** @type {Promise<unknown>} One question is asked at a time. */
let asking = Promise.resolve();
/** The number of the only question whose answer may be shown, and what it is about. */
let [question, forecastFor] = [0, ""];
let [consentFor, drawn] = ["", ""];
/** Whether the town in the form is other than the saved one; an item finds no network; a hidden tab has stopped asking. */
let [isTownUnsaved, isOffline, hasLapsed] = [false, false, false];

/** Her policy, for new items and for replies. */
export const policy = () => ({ never: [...new Set([...saved.never, ...changed.keys()])].filter((code) => changed.get(code) !== false).sort(), more: saved.more });
export const hasPolicy = () => policy().never.length > 0 || saved.more !== "";
/** What she has typed as a country, and has not got onto the list. */
export const unadded = () => typed.value.trim();
/** Ends once the policy that is shown is the one in her home. */
export async function settled() {
  await reading;
  while (saving) await saving;
}

/** @param {string[]} codes */
function listed(codes, most = MOST_NAMED) {
  const all = codes.map((code) => names[code] ?? code).sort();
  const shown = all.length > most ? [...all.slice(0, most - 1), `${all.length - most + 1} more`] : all;
  return new Intl.ListFormat("en-GB").format(shown);
}

/** @param {import("./view.js").Avoided} avoided */
export function inWords({ never, more }, most = MOST_NAMED) {
  return [never.length ? `avoiding ${listed(never, most)}` : "", more].filter(Boolean).join("; ");
}

/** Every country, if `inWords` leaves some out. @param {import("./view.js").Avoided} avoided */
export const inFull = ({ never }) => never.length > MOST_NAMED && why(`All ${never.length} countries`, listed(never, Infinity));

/** @param {import("./view.js").Stored} home */
export function showCountries(home) {
  if (isOffline !== (isOffline = home.items.some((item) => item.is_offline))) forecast();
  if (JSON.stringify([home.policy, home.town]) === JSON.stringify([saved, savedTown]) && savedTown !== undefined) return;
  if (home.town !== savedTown) [town.value, isTownUnsaved] = [home.town ?? "", false];
  [saved, savedTown] = [home.policy, home.town];
  draw();
}

/** @param {string} code */
function toggle(code) {
  change([code], !policy().never.includes(code));
}

/** Only the change is sent, so that it undoes none of another tab's. @param {string[]} countries @param {boolean} avoids */
function change(countries, avoids) {
  countries.forEach((code) => changed.set(code, avoids));
  alert.replaceChildren();
  const mine = (saving = Promise.resolve(saving).then(async () => {
    await call("avoid", { countries, avoids }).catch((cause) => {
      countries.forEach((code) => changed.delete(code));
      alert.replaceChildren(sentence(`${listed(countries)} could not be ${avoids ? "added" : "removed"}: ${cause.message}`));
    });
    if (saving === mine) saving = null;
    if (link.isConnected) draw();
  }));
  draw();
}

function draw() {
  for (const [code, avoids] of changed) if (!saving && saved.never.includes(code) === avoids) changed.delete(code);
  const { never } = policy();
  const chips = never.map((code) => chip(names[code] ?? code, () => change([code], false)));
  map.show(never);
  // A click is lost if its button is replaced while it is pressed.
  if (drawn !== (drawn = JSON.stringify(never))) byId("chosen", HTMLElement).replaceChildren(...(chips.length ? chips : ["Click each country that your work must not pass through."]));
  byId("avoiding", HTMLElement).textContent = hasPolicy() ? sentence(inWords(policy())) : "First choose the countries to avoid.";
  // Her consent was to waiving some of the countries that she had then.
  if (consentFor !== (consentFor = JSON.stringify(policy()))) anyway.checked = false;
  if (forecastFor !== (forecastFor = JSON.stringify([policy(), savedTown]))) forecast();
}

/** The same words stay as they are, with what she has opened in them. @param {...HTMLElement} parts */
function show(...parts) {
  const shown = byId("forecast", HTMLElement);
  if (shown.textContent !== parts.map((part) => part.textContent).join("")) shown.replaceChildren(...parts);
}

/** Withdraws the forecast, and asks for a new one if it can. */
function forecast() {
  // The page is emptied when the program stops.
  if (!link.isConnected) return;
  [question, hasLapsed] = [question + 1, false];
  if (!hasPolicy()) return show();
  if (!savedTown || isTownUnsaved) return show(notice("", "Give your town to see whether this can be proved. The network is told only roughly where it is."));
  show(notice("", "Asking what can be proved…"));
  setTimeout(ask, SETTLE_MS, question);
}

/** @param {number} number */
function ask(number) {
  const isWanted = () => number === question && link.isConnected;
  const renew = () => isWanted() && ((hasLapsed = document.hidden) ? show() : ask(number));
  asking = asking.then(async () => {
    if (!isWanted()) return;
    const parts = await call("forecast", { never: policy().never, link: link.value }).then(told, (cause) => [notice("unanswered", sentence(cause))]);
    if (!isWanted()) return;
    show(...parts);
    setTimeout(renew, parts[0].matches(".unanswered") ? RETRY_MS : RENEW_MS);
  });
}

/**
 * @param {string} tone
 * @param {string} words
 */
function notice(tone, words) {
  return el("p", { className: `notice ${tone}` }, words);
}

/** @param {Forecast | null} answer */
function told(answer) {
  if (!answer) return [notice("unanswered", "The network does not answer, so there is no forecast. You can still post.")];
  const [best] = answer.bureaus;
  if (best && best.spare_us !== null) {
    return [notice("good", `This should be provable to the bureau ${best.name}, with ${(best.spare_us / 1000).toFixed(1)} ms to spare.`)];
  }
  const remedy = answer.in_the_way.length ? ` In the way: ${listed(answer.in_the_way)}.` : "";
  const anyway = answer.waiver ? ` Sending anyway should waive ${waived(answer.waiver, names)}.` : "";
  const problems = answer.bureaus.map(({ name, problem }) => `to ${name}: ${problem}`);
  return [notice("warn", `This is not provable from your town, so an item would wait.${remedy}${anyway}`), why("Why not", ...problems)];
}

/** It takes whatever `--never` does. */
function addTyped() {
  reading = reading.then(async () => {
    const words = unadded();
    if (!words) return alert.replaceChildren();
    change(await call("countries", words), true);
    if (unadded() === words) typed.value = "";
  }).catch((cause) => alert.replaceChildren(sentence(`nothing was added: ${cause.message}`)));
}

const where = byId("where", HTMLFormElement);
byId("names", HTMLElement).append(...Object.values(names).sort().map((value) => el("option", { value })));
// A name that she is still typing may go on, as Niger does to Nigeria.
typed.oninput = (/** @type {Event} */ event) => (event instanceof InputEvent && event.inputType !== "insertReplacementText") || addTyped();
typed.onchange = addTyped;
// Her click also ends the typing of a country, which is on the list only a moment later. Her consent covers that one.
anyway.onchange = () => {
  const isTicked = anyway.checked;
  reading = reading.then(() => (anyway.checked = isTicked));
};
link.onchange = window.onoffline = forecast;
document.onvisibilitychange = () => hasLapsed && forecast();
town.oninput = () => {
  isTownUnsaved = true;
  forecast();
};
// A browser tells of no change if she has typed the same again.
town.onblur = () => isTownUnsaved && !town.disabled && where.requestSubmit();
town.onchange = () => where.requestSubmit();
onSubmit(where, async () => {
  isTownUnsaved = true;
  forecast();
  await call("town", town.value);
  isTownUnsaved = false;
  forecast();
});
byId("zoom-in", HTMLElement).onclick = () => map.magnify(2);
byId("zoom-out", HTMLElement).onclick = () => map.magnify(0.5);
