// The totals, the filters and the table, which has the worst receipts first.

const PAGE_ROWS = 20;
const DISOWNED = "Disowned anchor";
const SHIFT = "Lasting shift";

/** @type {Receipt[]} */
const receipts = data.groups.flatMap(({ outcome, holds, shifted, rows }) => rows.map(([number, seq, day, reason, [rtt, entry, exit], stages, snapshot, leaseMs, atAnySpeed]) => {
  const circuit = data.circuits[number];
  return { id: `${circuit.session}-${seq}`, circuit, day, outcome, holds, shifted, reason, rtt, entry, exit, stages, snapshot, leaseMs, atAnySpeed };
}));
const filters = /** @type {HTMLFormElement} */ (byId("filters"));
const stories = [...new Set(data.circuits.map((circuit) => circuit.story_key))].sort();
/** @type {{matching: Receipt[], first: number, chosen: Receipt | undefined}} */
const list = { matching: [], first: 0, chosen: undefined };

/** @type {(receipt: Receipt) => string} */
const verdictOf = (receipt) => (receipt.reason ? "Unproved" : receipt.outcome === DISOWNED ? DISOWNED : "Proved");

/** @type {(proved: number, disowned: number, all: number, reporters: number) => string} */
const totals = (proved, disowned, all, reporters) =>
  `${figure(proved)} Proved, ${figure(all - proved - disowned)} Unproved${disowned ? `, ${figure(disowned)} disowned` : ""}. Reporters: ${figure(reporters)}.`;

/**
 * Tells whether a text has these words. This page has no program behind it, so the browser's collation does the folding.
 * @param {string} words
 * @returns {(text: string) => boolean}
 */
function finder(words) {
  const { compare } = new Intl.Collator("en", { sensitivity: "base", ignorePunctuation: true });
  /** @type {Map<string, boolean>} */
  const known = new Map();
  /** @type {(text: string) => string} */
  const plain = (text) => text.normalize("NFD").toUpperCase().replace(/[يى]/g, "ی").replaceAll("ك", "ک");
  const sought = plain(words);
  /** A longer part sorts later, so the search from each start ends once it has passed the words. @param {string[]} letters */
  const isIn = (letters) => letters.some((_, start) => {
    for (let [part, end] = ["", start]; end < letters.length; ) {
      const order = compare((part += letters[end++]), sought);
      if (order >= 0 || compare(`${part}\uffff`, sought) < 0) return order === 0;
    }
    return false;
  });
  return (text) => {
    if (text.toLowerCase().includes(words)) return true;
    // Collation is slow, and most names need none.
    if (/^[ -~]*$/.test(text + words)) return false;
    if (!known.has(text)) known.set(text, isIn([...plain(text)]));
    return Boolean(known.get(text));
  };
}

function filter() {
  const { verdict, story, from, to, text } = /** @type {Record<string, string>} */ (Object.fromEntries(new FormData(filters)));
  const words = text.trim().toLowerCase();
  const has = finder(words);
  const named = new Set(data.circuits.filter((circuit) => has(`${circuit.reporter} ${circuit.bureau} ${circuit.policy}`)));
  list.matching = receipts.filter((receipt) =>
    (!verdict || [verdictOf(receipt), receipt.outcome, receipt.shifted && SHIFT].includes(verdict)) &&
    (!story || receipt.circuit.story_key === stories[Number(story)]) &&
    (!from || receipt.day >= from) && (!to || receipt.day <= to) && (named.has(receipt.circuit) || receipt.id.includes(words)));
  const [proved, disowned] = ["Proved", DISOWNED].map((word) => list.matching.filter((receipt) => verdictOf(receipt) === word).length);
  const reporters = new Set(list.matching.map((receipt) => receipt.circuit.reporter)).size;
  // A page that lists only some receipts can count the whole audit, but not what a filter would take of the rest.
  const isCut = receipts.length !== data.audited;
  byId("totals").textContent = isCut && !(verdict || story || from || to || words)
    ? totals(data.proved, data.disowned, data.audited, data.reporters)
    : (isCut ? "Of those listed: " : "") + totals(proved, disowned, list.matching.length, reporters);
  list.first = 0;
  choose(list.matching[0]);
}

/** @param {Receipt | undefined} receipt */
function choose(receipt) {
  if (!receipt) byId("receipt").hidden = true;
  else if (receipt !== list.chosen) showReceipt(receipt);
  list.chosen = receipt;
  turn(0);
}

/** @param {number} pages */
function turn(pages) {
  list.first += pages * PAGE_ROWS;
  const shown = list.matching.slice(list.first, list.first + PAGE_ROWS);
  byId("rows").replaceChildren(...shown.map(row));
  byId("range").textContent = shown.length ? `${figure(list.first + 1)} to ${figure(list.first + shown.length)} of ${figure(list.matching.length)}` : "No receipt matches";
  byId("earlier").toggleAttribute("disabled", list.first === 0);
  byId("later").toggleAttribute("disabled", list.first + PAGE_ROWS >= list.matching.length);
}

/** @param {Receipt} receipt */
function row(receipt) {
  const { circuit, rtt } = receipt;
  const cells = [receipt.id.replace(/^(.{4}).*-/, "$1…-"), receipt.day, circuit.story ?? "", circuit.bureau, rtt === null ? "" : `${figure(rtt / 1000, 1)} ms`];
  const line = element("tr", "", receipt === list.chosen ? "chosen" : "");
  line.append(...cells.map((text) => element("td", text)), element("td", receipt.shifted ? SHIFT : receipt.outcome, receipt.holds ? "good" : "bad"));
  line.tabIndex = 0;
  line.onclick = () => choose(receipt);
  line.onkeydown = (event) => event.key === "Enter" && choose(receipt);
  return line;
}

Object.assign(byId("outcome"), { textContent: data.outcome, className: data.passed ? "good" : "bad" });
byId("findings").replaceChildren(...data.findings.map((finding) => element("li", finding, "bad")));
const kinds = new Set(data.groups.flatMap(({ outcome, shifted }) => (shifted ? [SHIFT, outcome] : [outcome])));
kinds.forEach((kind) => kind === "Proved" || filters.verdict.add(new Option(kind)));
byId("report").textContent = data.report;
Object.assign(byId("cut"), {
  hidden: receipts.length === data.audited,
  textContent: `This page lists ${figure(receipts.length)} of the ${figure(data.audited)} receipts that were audited. Audit one story, reporter or day to see the rest.`,
});
stories.forEach((story, index) => filters.story.add(new Option(story ?? "(no story)", String(index))));
filters.oninput = filter;
filters.addEventListener("submit", (event) => event.preventDefault());
byId("earlier").onclick = () => turn(-1);
byId("later").onclick = () => turn(1);
filter();
