// Her items, and her editors' replies.

import { badge, byId, call, count, el, redraw, size, when } from "../../web/page/web.js";
import { drawsOn, writeAgain } from "./compose.js";
import { inWords, settled } from "./countries.js";
import { attempt, onSubmit, sentence, why } from "./view.js";

/** @import { Asking, Facts, Fallen, Posted, Reply, Sending, Stored, View } from "./view.js" */

const outbox = byId("outbox", HTMLElement);

/** @param {View} view @param {Stored} home */
export function showMail(view, home) {
  const fetched = new Set(view.fetched.map((item) => item.id));
  const items = [...home.items.filter((item) => !fetched.has(item.id)), ...view.fetched].sort((a, b) => b.posted_ms - a.posted_ms);
  const isBehind = (/** @type {Posted} */ item) => item.state.is === "waiting" && view.sending.length > 0;
  const rows = items.map((item) => ({ item, isFetched: fetched.has(item.id), isLeaving: view.sending.some(({ id }) => id === item.id), isBehind: isBehind(item) }));
  redraw(byId("items", HTMLElement), rows, drawItem);
  redraw(byId("fallen", HTMLElement), home.fallen.map((it) => ({ ...it, isKept: home.items.some((item) => item.id === it.id) })), drawFallen);
  redraw(byId("unreadable", HTMLElement), home.unreadable, drawUnreadable);
  byId("own-policies", HTMLElement).hidden = home.items.every((item) => JSON.stringify(item.policy) === JSON.stringify(home.policy));
  view.sending.forEach(showProgress);
  byId("no-items", HTMLElement).hidden = items.length > 0;
  byId("stranded", HTMLElement).hidden = !view.is_stranded;

  const known = new Map(items.map((item) => [item.id, item]));
  const replies = home.replies.map((reply) => {
    const item = known.get(reply.item ?? "");
    return { reply, opening: item?.opening, posted_ms: item?.posted_ms ?? home.answered_ms[reply.item ?? ""] };
  });
  redraw(byId("replies", HTMLElement), replies.reverse(), drawReply);
  byId("no-replies", HTMLElement).hidden = home.replies.length > 0;
  Object.assign(byId("replies-policy", HTMLElement), {
    hidden: JSON.stringify(home.replies_policy) === JSON.stringify(home.policy),
    textContent: `Until you choose countries, replies come as your latest item went: ${inWords(home.replies_policy)}.`,
  });
  showAsking(view.asking);
}

/** As an editor's page names it. @param {string} id */
const short = (id) => `item ${id.slice(0, 6)}`;

/** @type {(kind: string, words: string, work: () => Promise<unknown>) => HTMLElement} */
const action = (kind, words, work) => el("button", { className: `plain ${kind}`, onclick: () => attempt(outbox, work) }, words);

/** @param {Fallen & {isKept: boolean}} fallen */
function drawFallen({ id, posted_ms, is_certain, isKept }) {
  const may = is_certain ? "" : "may ";
  const words = `The proofs of what you sent on ${when(posted_ms)} ${may}have fallen: the operator has disowned a machine that ${may && "may have "}timed it. It may have passed through a country that you avoid.`;
  const dismiss = async () => (!isKept || confirm("This also destroys your copy of the item. Go on?")) && call("remove", id);
  return el("li", {}, el("p", { className: "notice bad" }, words), el("div", { className: "row actions" }, action("remove", "Dismiss", dismiss)));
}

/** @param {[string, string]} unreadable */
function drawUnreadable([id, cause]) {
  const remove = async () => confirm("Destroy this item? It may be the only copy.") && call("remove", id);
  return el("li", {}, el("p", { className: "notice bad" }, sentence(cause)), el("div", { className: "row actions" }, action("remove", "Remove", remove)));
}

/** @param {{item: Posted, isFetched: boolean, isLeaving: boolean, isBehind: boolean}} row */
function drawItem({ item, isFetched, isLeaving, isBehind }) {
  const files = item.files > 0 && `${count(item.files, "file")}, ${size(item.files_bytes)}`;
  const [standing, ...more] = standingOf(item, isFetched || item.kept !== null, isLeaving);
  const rest = item.has_left ? "A bureau keeps what it has." : "It has never left, so there is no other.";
  const needed = () => (drawsOn(item.id) ? " What you are writing needs its files, so post that first." : "");
  const remove = async () => confirm(`Destroy your copy of this item? ${rest}${needed()}`) && call("remove", item.id);
  return el("li", {},
    el("div", { className: "row" }, el("h3", { className: "grow text" }, item.story), standing),
    item.opening && el("p", { className: "text" }, item.opening),
    el("p", { className: "quiet" }, [when(item.posted_ms), short(item.id), files, inWords(item.policy)].filter(Boolean).join(" · ")),
    ...more,
    !isFetched && item.kept && el("p", { className: "notice kept" }, sentence(item.kept)),
    item.is_unasked && el("p", { className: "notice unasked" }, "Asking whether the bureau still has it has stopped at your limit of Unproved round trips."),
    isBehind && !isLeaving && el("p", { className: "quiet behind" }, "Others are being sent, the smallest first."),
    el("div", { className: "row actions" },
      item.state.is === "waiting" && !isLeaving && action("hurry", "Try now", () => call("hurry", null)),
      item.state.is === "waiting" && !isLeaving && action("again", "Write it again", () => writeAgain(item)),
      (item.state.is === "stopped" || item.is_unasked) && action("resume", "Go on", () => call("resume", item.id)),
      !isFetched && action("remove", "Remove", remove)));
}

/**
 * A badge, and whatever explains it.
 * @param {Posted} item @param {boolean} isFetched @param {boolean} isLeaving
 */
function standingOf({ id, state, is_offline }, isFetched, isLeaving) {
  if (state.is === "stored") {
    return [badge("standing", isFetched ? "An editor has it" : `Delivered to ${state.bureau}`), ...drawFacts(state.facts)];
  }
  if (state.is === "stopped") return [badge("standing bad", "Stopped at your limit of Unproved round trips")];
  if (isLeaving) return [badge("standing", "Sending"), el("progress", { id: `bar-${id}`, ariaLabel: "Sending" }), el("p", { id: `words-${id}`, className: "quiet progress" })];
  const waiting = badge("standing warn", "Waiting");
  if (!state.trouble) return [waiting];
  if (is_offline) return [waiting, why("You seem to be offline. It will go by itself while Alibi runs.", state.trouble)];
  return [waiting, el("p", { className: "notice" }, sentence(state.trouble))];
}

/** @param {Facts} facts */
function drawFacts({ content, speed, unproved_round_trips, is_count_whole }) {
  const isClean = is_count_whole && unproved_round_trips === 0;
  const badges = el("div", { className: "row facts" },
    el("span", { className: "quiet" }, "As last judged:"),
    content === "proved" ? badge("good", `All content Proved ${speed.replaceAll("_", " ")}`)
      : badge("bad", content === "not_known" ? "Not all content is known to be Proved" : "Content NOT all Proved"),
    badge(isClean ? "good" : "warn", `${is_count_whole ? "" : "At least "}${count(unproved_round_trips, "Unproved round trip")}`));
  const meaning = why("What this means",
    "a Proved round trip was too quick to have passed through a country that you avoid: by cable if it says “in fibre”, and even by radio or satellite if “at any speed”. An Unproved one was late or lost, so it may have. A weak connection does that, and so would a detour",
    content === "proved"
      ? "nothing that an Unproved round trip carried could be read. The proof ends at the bureau"
      : "the item was sealed all the way, but some of it may have passed through such a country",
    "a proof falls if the network's operator later disowns a machine that timed it. This page then says so");
  return [badges, meaning];
}

/** The row itself stays, so that its button can be pressed. @param {Sending} sending */
function showProgress({ id, editors, bytes, held_bytes, unproved_round_trips, trouble }) {
  const words = [`${size(held_bytes)} of ${size(bytes)}`, `sealed to ${editors.join(", ")}`, count(unproved_round_trips, "Unproved round trip")];
  Object.assign(outbox.querySelector(`#bar-${id}`) ?? {}, { max: bytes, value: held_bytes });
  outbox.querySelector(`#words-${id}`)?.replaceChildren([...words, trouble && `waiting: ${trouble}`].filter(Boolean).join(" · "));
}

/** @param {{reply: Reply, opening?: string, posted_ms?: number}} row With what is still known of the item that it answers. */
function drawReply({ reply: { id, item, editor, story, written_ms, message, files }, opening, posted_ms }) {
  const links = files.map((file, number) =>
    el("p", { className: "row" },
      el("a", { className: "text", href: `replies/${id}/${number}`, download: "" }, file.path.slice("files/".length)),
      el("span", { className: "quiet" }, size(file.size))));
  return el("li", {},
    el("div", { className: "row" },
      el("h3", { className: "text" }, editor),
      el("span", { className: "quiet grow text" }, `on ${story}`),
      el("span", { className: "quiet" }, when(written_ms))),
    item && el("p", { className: "quiet answers" }, `Answers your ${short(item)}`, posted_ms ? ` of ${when(posted_ms)}` : "", opening && ": ", opening && el("q", {}, el("bdi", {}, opening))),
    message && el("p", { className: "text words" }, message),
    ...links);
}

/** @param {Asking} asking */
function showAsking({ is_under_way, has_stopped, passed_over, answered_ms, unproved_round_trips, trouble }) {
  const time = answered_ms && new Date(answered_ms).toLocaleTimeString(undefined, { timeStyle: "short" });
  byId("asked", HTMLElement).textContent = is_under_way ? "Checking…" : time ? `Checked at ${time}` : "";
  const notes = trouble || has_stopped ? [[has_stopped ? "Checking has stopped at your limit of Unproved round trips. Press Check now to go on." : "The last check failed. Alibi will try again.", trouble ?? "an earlier check reached it"]] : [];
  notes.push(...passed_over.map((cause) => ["A bureau was passed over", cause]));
  if (unproved_round_trips) {
    const meaning = "what they carried was sealed, but may have passed through a country that you avoid. It was dropped, and fetched again";
    notes.push([`${count(unproved_round_trips, "Unproved round trip")} while checking`, meaning]);
  }
  redraw(byId("asking", HTMLElement), notes, ([summary, cause]) => why(summary, cause));
}

byId("ask", HTMLElement).onclick = () => attempt(byId("mailbox", HTMLElement), () => settled().then(() => call("ask", null)));
onSubmit(byId("stranded", HTMLFormElement), () => call("find-hosts", null));
