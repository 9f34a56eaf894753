// Her items, and her editors' replies.

import { badge, byId, call, count, el, redraw, size, verdict, waived, when } from "../../web/page/web.js";
import { drawsOn, showPosted, writeAgain } from "./compose.js";
import { inFull, inWords, names, settled } from "./countries.js";
import { attempt, onSubmit, sentence, why } from "./view.js";

/**
 * @import { Waiver } from "../../web/page/web.js"
 * @import { Asking, Facts, Fallen, Posted, Reply, Sending, Sent, Stored, View } from "./view.js"
 * @typedef {{item: Posted, isFetched: boolean, isLeaving: boolean, reason: string, unanswered?: string, sent?: Omit<Sent, "item">}} Row
 */

const WAIVING = "More of your countries are waived if they cannot be proved either. All stays sealed, but may pass through them.";
const outbox = byId("outbox", HTMLElement);

/** Why an item waits that has met no trouble. @param {Posted} item @param {View} view */
function reasonFor({ id, state }, { connecting, sending, stall }) {
  if (state.is !== "waiting" || state.trouble) return "";
  if (connecting.includes(id)) return "Alibi is looking for a route that proves its countries.";
  if (connecting.length || sending.length) return "Others are being sent, the smallest first.";
  return stall ? `Your outbox cannot go on: ${stall}.` : "It is next, unless a command is sending it.";
}

/** @param {View} view @param {Stored} home */
export function showMail(view, home) {
  const record = new Map(home.record.newest.map(({ item, ...sent }) => [item.id, sent]));
  const [kept, fetched] = [home.items, view.fetched].map((some) => new Set(some.map((item) => item.id)));
  const gone = [...view.fetched.filter((item) => !record.has(item.id)), ...home.record.newest.map((sent) => sent.item).filter((item) => fetched.has(item.id) || !kept.has(item.id))];
  const items = [...home.items.filter((item) => !fetched.has(item.id)), ...gone].sort((a, b) => b.posted_ms - a.posted_ms);
  const rows = items.map((item) => ({
    item,
    isFetched: gone.includes(item),
    isLeaving: view.sending.some(({ id }) => id === item.id),
    reason: reasonFor(item, view),
    unanswered: view.unanswered[item.id],
    sent: record.get(item.id),
  }));
  redraw(byId("items", HTMLElement), rows, drawItem);
  showPosted();
  byId("items-waived", HTMLElement).textContent = view.waived_for_items ? `Asking after what you sent anyway has waived ${waived(view.waived_for_items, names)}.` : "";
  const older = home.record.items - home.record.newest.length;
  Object.assign(byId("older", HTMLElement), { hidden: older <= 0, textContent: `Show older items (${older.toLocaleString("en")})` });
  byId("record-note", HTMLElement).textContent = !home.record.is_kept ? "You keep no record of what editors have. Settings can begin one."
    : `Alibi keeps a record of what you send. Whoever takes this computer can read it${home.has_passphrase ? " while Alibi is unlocked" : ", since you have no passphrase"}. Settings can turn it off.`;
  redraw(byId("fallen", HTMLElement), home.fallen.map((it) => ({ ...it, isKept: kept.has(it.id) || home.record.items > 0 })), drawFallen);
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
  byId("no-replies", HTMLElement).hidden = home.replies.length > 0 || view.asking.would_waive !== null;
  Object.assign(byId("replies-policy", HTMLElement), {
    hidden: JSON.stringify(home.replies_policy) === JSON.stringify(home.policy),
    textContent: `Until you choose countries, replies come as your latest item went: ${inWords(home.replies_policy, Infinity)}.`,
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
  const dismiss = async () => (!isKept || confirm("This also destroys any copy or record that you keep of the item. Go on?")) && call("remove", id);
  return el("li", {}, el("p", { className: "notice bad" }, words), el("div", { className: "row actions" }, action("remove", "Dismiss", dismiss)));
}

/** @param {[string, string]} unreadable */
function drawUnreadable([id, cause]) {
  const remove = async () => confirm("Destroy this item? It may be the only copy.") && call("remove", id);
  return el("li", {}, el("p", { className: "notice bad" }, sentence(cause)), el("div", { className: "row actions" }, action("remove", "Remove", remove)));
}

/** @param {Row} row */
function drawItem({ item, isFetched, isLeaving, reason, unanswered, sent }) {
  const files = item.files > 0 && `${count(item.files, "file")}, ${size(item.files_bytes)}`;
  const [standing, ...more] = standingOf(item, isFetched || item.kept !== null || sent !== undefined, isLeaving, reason);
  const silence = !isFetched && item.state.is === "stored" && !item.is_unasked && unanswered;
  if (silence) standing.classList.add("warn");
  const rest = item.has_left ? "A bureau keeps what it has." : "It has never left, so there is no other.";
  const needed = () => (drawsOn(item.id) ? " What you are writing needs its files, so post that first." : "");
  const remove = async () => (isFetched
    ? confirm(`Destroy your record of this item, with its certificate? ${rest}`) && call("remove", item.id)
    : confirm(`Destroy your copy of this item? ${rest}${sent ? " Your record stays." : ""}${needed()}`) && call("remove-copy", { id: item.id, has_left: item.has_left }));
  const offer = item.state.is === "waiting" && !item.anyway && item.would_waive;
  const sendAnyway = async () => offer && confirm(`Send this one item without proof for ${waived(offer, names)}? ${WAIVING}`) && call("anyway", item.id);
  return el("li", {},
    el("div", { className: "row" }, el("h3", { className: "grow text" }, item.story), standing),
    item.opening && el("p", { className: "text" }, item.opening),
    el("p", { className: "quiet" }, [when(item.posted_ms), short(item.id), files, inWords(item.policy)].filter(Boolean).join(" · ")),
    inFull(item.policy),
    silence && el("p", { className: "notice warn unanswered" }, sentence(silence)),
    ...more,
    item.state.is !== "stored" && item.anyway && el("p", { className: "notice warn waived" }, "You chose to send it anyway. ",
      item.waived ? `Waived so far: ${waived(item.waived, names)}.` : "Nothing is waived yet."),
    sent && drawRecord(item, sent),
    !isFetched && item.kept && el("p", { className: "notice kept" }, sentence(item.kept)),
    item.is_unasked && el("p", { className: "notice unasked" }, "Asking whether the bureau still has it has stopped at your limit of Unproved round trips."),
    el("div", { className: "row actions" },
      item.state.is === "waiting" && !isLeaving && action("hurry", "Try now", () => call("hurry", null)),
      item.state.is === "waiting" && !isLeaving && action("again", "Write it again", () => writeAgain(item)),
      offer && action("anyway", "Send anyway…", sendAnyway),
      (item.state.is === "stopped" || item.is_unasked) && action("resume", "Go on", () => call("resume", item.id)),
      (!isFetched || sent) && action("remove", "Remove", remove)));
}

/** What her record holds is asked for only when she opens it. @param {Posted} item @param {Omit<Sent, "item">} sent */
function drawRecord({ id }, { has_certificate, may_get_one }) {
  const lack = may_get_one ? "Its certificate is asked for with your replies." : "The log has no certificate for it.";
  const inside = el("div", { className: "stack" });
  /** @type {(name: string, words: string) => HTMLElement} */
  const link = (name, words) => el("a", { href: `sent/${id}/${name}`, download: "" }, words);
  /** @param {{message: string, files: {path: string, size: number}[], certificate: {Ok?: string, Err?: string} | null}} opened */
  const draw = ({ message, files, certificate }) => inside.replaceChildren(
    el("p", { className: "text words" }, message),
    el("p", { className: "text" }, files.map((file) => `${file.path.slice("files/".length)} · ${size(file.size)}`).join("\n")),
    !certificate ? el("p", {}, lack) : certificate.Ok ? el("pre", { className: "text" }, certificate.Ok) : el("p", { className: "notice bad" }, `The certificate FAILS: ${certificate.Err}.`),
    el("p", { className: "row actions" }, certificate && link("certificate.json", "Save the certificate"), link("files.json", "Save the list of files")));
  const ontoggle = () => call(`sent/${id}`).then(draw, (cause) => inside.replaceChildren(sentence(cause)));
  return el("details", { className: "quiet record", ontoggle }, el("summary", {}, has_certificate ? "What you sent, and its certificate" : "What you sent"), inside);
}

/**
 * A badge, and whatever explains it.
 * @param {Posted} item @param {boolean} isFetched @param {boolean} isLeaving @param {string} reason
 */
function standingOf({ id, state, is_offline, waived }, isFetched, isLeaving, reason) {
  if (state.is === "stored") {
    return [badge("standing", isFetched ? "An editor has it" : `Delivered to ${state.bureau}`), ...drawFacts(state.facts, waived)];
  }
  if (state.is === "stopped") return [badge("standing bad", "Stopped at your limit of Unproved round trips")];
  if (isLeaving) return [badge("standing", "Sending"), el("progress", { id: `bar-${id}`, ariaLabel: "Sending" }), el("p", { id: `words-${id}`, className: "quiet progress" })];
  const waiting = badge("standing warn", "Waiting");
  if (!state.trouble) return [waiting, el("p", { className: "quiet behind" }, reason)];
  if (is_offline) return [waiting, why("You seem to be offline. It will go by itself while Alibi runs.", state.trouble)];
  return [waiting, el("p", { className: "notice" }, sentence(state.trouble))];
}

/** @param {Facts} facts @param {Waiver | null} waiver */
function drawFacts({ content, speed, unproved_round_trips, is_count_whole }, waiver) {
  const isClean = is_count_whole && unproved_round_trips === 0;
  const badges = el("div", { className: "row facts" },
    el("span", { className: "quiet" }, "As last judged:"),
    ...verdict({ content, speed }, waiver, names),
    badge(!isClean ? "warn" : waiver ? "" : "good", `${is_count_whole ? "" : "At least "}${count(unproved_round_trips, "Unproved round trip")}`));
  const meaning = why("What this means",
    "a Proved round trip was too quick to have passed through a country that you avoid: by cable if it says “in fibre”, and even by radio or satellite if “at any speed”. An Unproved one was late or lost, so it may have. A weak connection does that, and so would a detour",
    ...(waiver ? [`you sent it anyway, so nothing is proved of ${waived(waiver, names)}. It was sealed, but may have passed through there`] : []),
    ["proved", "waived"].includes(content)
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
function showAsking({ is_under_way, has_stopped, passed_over, answered_ms, unproved_round_trips, trouble, waived: given, would_waive }) {
  const offer = byId("ask-offer", HTMLElement);
  offer.hidden = !would_waive;
  if (would_waive) {
    offer.children[0].textContent = `Replies cannot come with proof for ${waived(would_waive, names)}.`;
    const askAnyway = async () => confirm(`Check once without proof for ${waived(would_waive, names)}? ${WAIVING}`) && settled().then(() => call("ask-anyway", null));
    byId("ask-anyway", HTMLElement).onclick = () => attempt(byId("mailbox", HTMLElement), askAnyway);
  }
  byId("asked-anyway", HTMLElement).textContent = given ? `You have checked anyway, which waived ${waived(given, names)}.` : "";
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
byId("older", HTMLElement).onclick = () => attempt(outbox, () => call("older", null));
onSubmit(byId("stranded", HTMLFormElement), () => call("find-hosts", null));
