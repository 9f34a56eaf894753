// One receipt: its map, its inequality and its facts. Text reaches the page only through `element` and `textContent`.

/**
 * @typedef {{session: string, reporter: string, story: string | null, story_key: string | null, bureau: string, rules: number[], policy: string, held_to: string,
 *   waived: string | null, regions: string[], areas: Disc[], client: Disc | null, timed: [string, string] | null, endpoint: Disc,
 *   relays: {key: string, landmark: Disc | null, steady: boolean}[],
 *   margin_ppm: number, max_rtt_us: number | null, max_stage_rtt_us: (number | null)[],
 *   leg_limits: [number, number][] | null}} Circuit
 * @typedef {{id: string, circuit: Circuit, day: string, outcome: string, holds: boolean, shifted: boolean, reason: string | null, rtt: number | null,
 *   entry: number | null, exit: number | null, stages: number[], snapshot: number, leaseMs: number, atAnySpeed: boolean}} Receipt
 * @typedef {{disc: Disc, label: string, steady: boolean}} Stop
 */

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/**
 * @type {{report: string, passed: boolean, outcome: string, findings: string[], audited: number, proved: number, disowned: number, reporters: number, speed_m_per_s: number,
 *   reasons: Record<string, string>, circuits: Circuit[],
 *   rules: {words: string, regions: string[], areas: Disc[], margin_ppm: number}[], regions: Record<string, number[][]>,
 *   groups: {outcome: string, holds: boolean, shifted: boolean,
 *     rows: [number, number, string, string | null, (number | null)[], number[], number, number, boolean][]}[]}}
 */
const data = JSON.parse(byId("data").textContent ?? "");
for (const circuit of data.circuits) {
  const [own, { words, ...heldTo }] = circuit.rules.map((number) => data.rules[number]);
  Object.assign(circuit, heldTo, { policy: own.words, held_to: words });
}
/** What a first stage allows for the reporter's own travel. */
const TRAVEL_M = 10_000;
/** @type {Record<string, string>} */
const TIMINGS = { own: "by the reporter's own steady clock", echo: "by the first anchor's clock alone" };
const worldMap = new WorldMap(/** @type {HTMLCanvasElement} */ (byId("map")), JSON.parse(byId("outlines").textContent ?? ""));

/** @type {(tag: string, text: string, className?: string) => HTMLElement} */
const element = (tag, text, className = "") => Object.assign(document.createElement(tag), { textContent: text, className });
/** @type {(value: number, digits?: number) => string} */
const figure = (value, digits = 0) => value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
/** @type {(us: number) => string} */
const ms = (us) => `${figure(us / 1000, 3)} ms`;
/** @type {(m: number) => string} */
const km = (m) => `${figure(m / 1000, 1)} km`;
/** @type {(circuit: Circuit, us: number) => number} */
const reachM = (circuit, us) => (us / 1e6) * (1 + circuit.margin_ppm / 1e6) * data.speed_m_per_s;

/** The only places that are known: the landmarks, the endpoint, and in a receipt from before 0.7.0 the client. @param {Circuit} circuit @returns {Stop[]} */
function stopsOf(circuit) {
  const known = circuit.relays.flatMap(({ landmark, steady }) => (landmark ? [{ disc: landmark, steady }] : []));
  const landmarks = known.map((stop, index) => ({ ...stop, label: known.length > 1 ? `Landmark ${index + 1}` : "Landmark" }));
  const client = circuit.client ? [{ disc: circuit.client, label: "Reporter", steady: true }] : [];
  return [...client, ...landmarks, { disc: circuit.endpoint, label: circuit.bureau, steady: true }];
}

/**
 * Each stretch that was timed. Without stage times, that is the whole circuit. One with a single stop is a loop through it.
 * @param {Receipt} receipt
 * @returns {{stops: Stop[], us: number, limit: number | null}[]}
 */
function stagesOf({ circuit, rtt, stages }) {
  const stops = stopsOf(circuit);
  const ends = stops.flatMap((stop, index) => (stop.steady ? [index] : []));
  if (!circuit.client) ends.unshift(0);
  if (stages.length !== ends.length - 1) return [{ stops, us: rtt ?? 0, limit: circuit.max_rtt_us }];
  return stages.map((us, stage) => ({ stops: stops.slice(ends[stage], ends[stage + 1] + 1), us, limit: circuit.max_stage_rtt_us[stage] ?? null }));
}

/** @type {(receipt: Receipt) => boolean} */
const isUntimed = ({ rtt, outcome }) => rtt === null || outcome === "Doubtful" || outcome === "Lost cell";

/**
 * Where payload could have been, and roughly how far that is from the circuit.
 * @param {Receipt} receipt
 * @returns {{reaches: (at: Vector) => boolean, spareM: number}}
 */
function reachOf(receipt) {
  const { circuit, entry, exit } = receipt;
  const points = stopsOf(circuit).map((stop) => vector(stop.disc));
  if (isUntimed(receipt)) return { reaches: () => true, spareM: EARTH_M };
  if (circuit.client && circuit.max_rtt_us === null && entry !== null && exit !== null) {
    const [near, far] = [reachM(circuit, entry) / 2 + circuit.client.radius_m, reachM(circuit, exit) / 2 + circuit.endpoint.radius_m];
    const reaches = (/** @type {Vector} */ at) => metres(at, points[0]) <= near || metres(at, points[points.length - 1]) <= far;
    return { reaches, spareM: Math.max(near, far) };
  }
  // In each stage, one leg in one direction may be longer than the straight way by all that the time leaves over.
  const legs = stagesOf(receipt).flatMap(({ stops, us, limit }) => {
    if (stops.length === 1) {
      const [at, over] = [vector(stops[0].disc), reachM(circuit, us) + 2 * stops[0].disc.radius_m + TRAVEL_M];
      return [{ from: at, to: at, m: 0, over, allowed: Math.max(over, reachM(circuit, limit ?? 0)) }];
    }
    const legs = stops.slice(1).map((to, leg) => {
      const [a, b] = [stops[leg].disc, to.disc];
      return { from: vector(a), to: vector(b), m: metres(vector(a), vector(b)), blur: a.radius_m + b.radius_m };
    });
    const over = Math.max(0, reachM(circuit, us) - legs.reduce((sum, leg) => sum + 2 * (leg.m - leg.blur), 0));
    const allowed = Math.max(over, reachM(circuit, limit ?? 0) - legs.reduce((sum, leg) => sum + 2 * leg.m, 0));
    return legs.map((leg) => ({ ...leg, over, allowed }));
  });
  const reaches = (/** @type {Vector} */ at) => legs.some((leg) => metres(leg.from, at) + metres(at, leg.to) <= leg.m + leg.over);
  return { reaches, spareM: Math.max(...legs.map((leg) => leg.allowed)) / 2 };
}

/** @param {Receipt} receipt @returns {HTMLElement[]} */
function inequalities(receipt) {
  const { circuit, entry, exit } = receipt;
  if (isUntimed(receipt)) return [element("p", "No time can be vouched for, so the packets could have been anywhere.", "bad")];
  const lines = stagesOf(receipt).flatMap(({ stops, us, limit }, stage, all) => {
    if (limit === null) return [];
    const name = all.length > 1 ? `Stage ${stage + 1}, ${stage === 0 ? "Reporter" : stops[0].label} to ${stops[stops.length - 1].label}` : "Never once";
    const product = `${ms(us)} × ${1 + circuit.margin_ppm / 1e6} × ${figure(data.speed_m_per_s / 1e6, 3)} km/ms = ${km(reachM(circuit, us))}`;
    const bound = `${km(reachM(circuit, limit + 1))}, the shortest round trip that touches a forbidden region`;
    const late = us <= limit ? "" : ` It was ${ms(us - limit)} late, which is ${km(reachM(circuit, us - limit))} more.`;
    return [element("p", `${name}: ${product} ${late ? "≥" : "<"} ${bound}.${late}`, late ? "bad" : "good")];
  });
  if (circuit.leg_limits !== null && entry === null) lines.push(element("p", "Never twice: the legs were not timed.", "bad"));
  if (circuit.leg_limits !== null && entry !== null && exit !== null) {
    const met = circuit.leg_limits.find((limits) => entry <= limits[0] && exit <= limits[1]);
    /** @type {(us: number, limit?: number) => string} */
    const leg = (us, limit) => `${ms(us)}, or ${km(reachM(circuit, us) / 2)} out` + (limit === undefined ? "" : ` (≤ ${km(reachM(circuit, limit) / 2)})`);
    /** @type {(us: number, limit?: number) => string} */
    const stage = (us, limit) => ms(us) + (limit === undefined ? "" : ` (≤ ${ms(limit)})`);
    const times = circuit.client
      ? `entry leg ${leg(entry, met?.[0])}; exit leg ${leg(exit, met?.[1])}`
      : `first stage ${stage(entry, met?.[0])}; last stage ${stage(exit, met?.[1])}`;
    const outcome = met ? "No country is within reach of both." : "Some country is within reach of both.";
    lines.push(element("p", `Never twice: ${times}. ${outcome}`, met ? "good" : "bad"));
  }
  return lines;
}

/** @param {Receipt} receipt */
function showReceipt(receipt) {
  const { circuit, reason } = receipt;
  byId("receipt").hidden = false;
  const verdict = reason ? `${receipt.outcome}${receipt.shifted ? ", in a lasting shift" : ""}. Unproved: ${data.reasons[reason]}` : receipt.holds ? `Proved ${receipt.atAnySpeed ? "at any speed" : "in fibre"}` : `${receipt.outcome}: the log says Proved, but it does not hold`;
  Object.assign(byId("verdict"), { textContent: circuit.waived ? `${verdict}. ${circuit.waived}` : verdict, className: receipt.holds ? "good" : "bad" });
  const boxes = circuit.regions.flatMap((key) => data.regions[key]);
  worldMap.draw({ stops: stopsOf(circuit), boxes, areas: circuit.areas, ...reachOf(receipt) });
  byId("inequality").replaceChildren(...inequalities(receipt));
  const relays = circuit.relays.map((relay) => `${relay.key} (${relay.landmark ? "landmark" : "volunteer"})`);
  const facts = {
    Policy: circuit.held_to,
    ...(circuit.policy === circuit.held_to ? {} : { "Sent under": circuit.policy }),
    Circuit: `${relays.join(" → ")}. A volunteer's place is unknown, and no part of the proof.`,
    Timing: circuit.timed
      ? `The first stage was timed ${TIMINGS[circuit.timed[0]]}, over ${circuit.timed[1].toUpperCase()}. The reporter's place is no part of the proof.`
      : "By the rule before 0.7.0, which trusted the reporter's place and clock.",
    Story: circuit.story ?? "none",
    Reporter: circuit.reporter,
    Snapshot: `${receipt.snapshot}, on a lease ${figure(receipt.leaseMs / 1000, 1)} s old`,
    Receipt: `${receipt.id}, saved on ${receipt.day}`,
  };
  byId("facts").replaceChildren(...Object.entries(facts).flatMap(([name, text]) => [element("dt", name), element("dd", text)]));
}
