// One receipt: its map, its inequality and its facts. Text reaches the page only through `element` and `textContent`.

/**
 * @typedef {{session: string, reporter: string, story: string | null, bureau: string, policy: string,
 *   regions: string[], areas: Disc[], client: Disc, endpoint: Disc, relays: {key: string, landmark: Disc | null}[],
 *   margin_ppm: number, max_rtt_us: number | null, leg_limits: [number, number][] | null}} Circuit
 * @typedef {{id: string, circuit: Circuit, day: string, reason: string | null, rtt: number | null,
 *   entry: number | null, exit: number | null, snapshot: number, leaseMs: number}} Receipt
 */

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/**
 * @type {{report: string, passed: boolean, audited: number, speed_m_per_s: number, reasons: Record<string, string>,
 *   circuits: Circuit[], regions: Record<string, number[][]>, outlines: number[][],
 *   receipts: [number, number, string, string | null, (number | null)[], number, number][]}}
 */
const data = JSON.parse(byId("data").textContent ?? "");
const worldMap = new WorldMap(/** @type {HTMLCanvasElement} */ (byId("map")), data.outlines);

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

/** The client, the landmarks and the endpoint: the only places that are known. @param {Circuit} circuit */
function stopsOf(circuit) {
  const landmarks = circuit.relays.flatMap(({ landmark }) => (landmark ? [{ disc: landmark, label: "Landmark" }] : []));
  return [{ disc: circuit.client, label: "Reporter" }, ...landmarks, { disc: circuit.endpoint, label: circuit.bureau }];
}

/**
 * Where payload could have been, and roughly how far that is from the circuit.
 * @param {Receipt} receipt
 * @returns {{reaches: (at: Vector) => boolean, spareM: number}}
 */
function reachOf({ circuit, rtt, entry, exit }) {
  const discs = stopsOf(circuit).map((stop) => stop.disc);
  const points = discs.map(vector);
  if (rtt === null) return { reaches: () => true, spareM: EARTH_M };
  if (circuit.max_rtt_us === null && entry !== null && exit !== null) {
    const [near, far] = [reachM(circuit, entry) / 2 + circuit.client.radius_m, reachM(circuit, exit) / 2 + circuit.endpoint.radius_m];
    const reaches = (/** @type {Vector} */ at) => metres(at, points[0]) <= near || metres(at, points[points.length - 1]) <= far;
    return { reaches, spareM: Math.max(near, far) };
  }
  // One leg, in one direction, may be longer than the straight way by all that the time leaves over.
  const legs = points.slice(1).map((to, leg) => ({ from: points[leg], to, m: metres(points[leg], to), blur: discs[leg].radius_m + discs[leg + 1].radius_m }));
  const over = Math.max(0, reachM(circuit, rtt) - legs.reduce((sum, leg) => sum + 2 * (leg.m - leg.blur), 0));
  const allowed = Math.max(over, reachM(circuit, circuit.max_rtt_us ?? 0) - legs.reduce((sum, leg) => sum + 2 * leg.m, 0));
  return { reaches: (at) => legs.some((leg) => metres(leg.from, at) + metres(at, leg.to) <= leg.m + over), spareM: allowed / 2 };
}

/** @param {Receipt} receipt @returns {HTMLElement[]} */
function inequalities({ circuit, rtt, entry, exit }) {
  if (rtt === null) return [element("p", "No time can be vouched for, so the packets could have been anywhere.", "bad")];
  const lines = [];
  if (circuit.max_rtt_us !== null) {
    const holds = rtt <= circuit.max_rtt_us;
    const product = `${ms(rtt)} × ${1 + circuit.margin_ppm / 1e6} × ${figure(data.speed_m_per_s / 1e6, 3)} km/ms = ${km(reachM(circuit, rtt))}`;
    const bound = `${km(reachM(circuit, circuit.max_rtt_us + 1))}, the shortest round trip that touches a forbidden region`;
    lines.push(element("p", `Never once: ${product} ${holds ? "<" : "≥"} ${bound}.`, holds ? "good" : "bad"));
  }
  if (circuit.leg_limits !== null && entry !== null && exit !== null) {
    const met = circuit.leg_limits.find((limits) => entry <= limits[0] && exit <= limits[1]);
    /** @type {(us: number, limit?: number) => string} */
    const leg = (us, limit) => `${ms(us)}, or ${km(reachM(circuit, us) / 2)} out` + (limit === undefined ? "" : ` (≤ ${km(reachM(circuit, limit) / 2)})`);
    const outcome = met ? "No country is within reach of both." : "Some country is within reach of both.";
    lines.push(element("p", `Never twice: entry leg ${leg(entry, met?.[0])}; exit leg ${leg(exit, met?.[1])}. ${outcome}`, met ? "good" : "bad"));
  }
  return lines;
}

/** @param {Receipt} receipt */
function showReceipt(receipt) {
  const { circuit, reason } = receipt;
  byId("receipt").hidden = false;
  Object.assign(byId("verdict"), reason ? { textContent: `Unproved: ${data.reasons[reason]}`, className: "bad" } : { textContent: "Proved", className: "good" });
  const boxes = circuit.regions.flatMap((key) => data.regions[key]);
  worldMap.draw({ stops: stopsOf(circuit), boxes, areas: circuit.areas, ...reachOf(receipt) });
  byId("inequality").replaceChildren(...inequalities(receipt));
  const relays = circuit.relays.map((relay) => `${relay.key} (${relay.landmark ? "landmark" : "volunteer"})`);
  const facts = {
    Policy: circuit.policy,
    Circuit: `${relays.join(" → ")}. A volunteer's place is unknown, and no part of the proof.`,
    Story: circuit.story ?? "none",
    Reporter: circuit.reporter,
    Snapshot: `${receipt.snapshot}, on a lease ${figure(receipt.leaseMs / 1000, 1)} s old`,
    Receipt: `${receipt.id}, saved on ${receipt.day}`,
  };
  byId("facts").replaceChildren(...Object.entries(facts).flatMap(([name, text]) => [element("dt", name), element("dd", text)]));
}
