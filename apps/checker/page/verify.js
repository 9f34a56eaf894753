// Gathers what the user has picked, and shows the program's answer. Every verdict, and its wording, is the program's.

/**
 * @typedef {{ name: string, operator_keys: string[], snapshot_keys: string[], log_keys: string[], retired?: { key: string }[] }} Network
 * @typedef {{ passes: boolean, words: string, caveat?: string | null, error?: string, network?: Network | null }} Answer
 */

/** @param {string} id */
const byId = (id) => /** @type {HTMLInputElement} */ (document.getElementById(id));
/** @param {string} id */
const picked = (id) => [...(byId(id).files ?? [])];

const program = Uint8Array.from(atob(byId("program").textContent ?? ""), (letter) => letter.charCodeAt(0));
const script = URL.createObjectURL(new Blob([byId("worker").textContent ?? ""], { type: "text/javascript" }));
/** @type {Worker | undefined} */
let worker;

/** The files under the paths by which the program is asked about them, or nothing while the form lacks something. */
function gather() {
  /** @type {Map<string, Blob>} */
  const files = new Map();
  /** Two that have one name are both checked. @param {File} file */
  const add = (file) => {
    let path = file.name;
    for (let number = 2; files.has(path); number++) path = `(${number})/${file.name}`;
    files.set(path, file);
    return path;
  };
  // Keys are never taken from the item's folder, since whoever made that could have made them too.
  const inFolder = picked("folder").map((file) => (files.set(file.webkitRelativePath, file), file.webkitRelativePath));
  const ids = ["file", "network", "disowned", "vouched", "permit"];
  const [file, network, disowned, vouched, permit_from] = ids.map((id) => picked(id).map(add)[0]);
  const asked = {
    file: file ?? inFolder.find((path) => /^[^/]*\/certificate\.json$/.test(path)) ?? (inFolder.length ? "certificate.json" : null),
    in_folder: inFolder,
    item_files: picked("files").map((file, number) => [add(file), byId(`as-${number}`)?.value || null]),
    network,
    disowned,
    vouched,
    permit_from,
    fingerprint: byId("fingerprint").value.trim(),
    cosigners: byId("cosigners").value.split(/\s+/).filter(Boolean),
    cosigners_needed: byId("needed").valueAsNumber || null,
    trust_retired: byId("retired").checked,
  };
  // The program looks for it beside the certificate.
  picked("listing").forEach((listing) => files.set("./files.json", listing));
  return asked.file && (network || asked.fingerprint) ? files.set("", new Blob([JSON.stringify(asked)])) : null;
}

/** @param {string} state @param {string} headline */
function announce(state, headline) {
  Object.assign(byId("verdict"), { className: `notice ${state}`, textContent: headline });
}

/** @param {Answer} answer */
function show({ passes, words, caveat, error, network }) {
  if (error) announce("warn", `NOT CHECKED: ${error}`);
  else if (passes) announce(caveat ? "warn" : "good", `It holds, if you trust the keys below. ${caveat ?? ""}`);
  else announce("bad", "It FAILS.");
  Object.assign(byId("words"), { textContent: words, hidden: !words });
  byId("trusted").hidden = !network;
  if (!network) return;
  /** @param {string[]} keys */
  const lines = (keys) =>
    [...new Set(keys)].map((key) => (network.retired?.some((it) => it.key === key) ? `${key} (retired)` : key)).join("\n");
  byId("source").textContent = picked("network")[0]?.name ?? "The bundle itself, whose fingerprint you gave";
  byId("name").textContent = JSON.stringify(network.name);
  byId("log-keys").textContent = lines(network.log_keys);
  byId("snapshot-keys").textContent = lines(network.snapshot_keys);
}

/** No verdict stays on the page once anything that it rests on has changed. */
function check() {
  worker?.terminate();
  worker = undefined;
  byId("words").hidden = byId("trusted").hidden = true;
  const files = gather();
  announce("", files ? "Checking…" : "Pick what to check, and whose keys to trust.");
  if (!files) return;
  const own = (worker = new Worker(script));
  own.onmessage = ({ data }) => own === worker && show(data);
  own.onerror = ({ message }) => own === worker && show({ passes: false, words: "", error: message });
  own.postMessage({ program, files });
}

/** Gives each loose file a field for its path in the item. */
function offerPaths() {
  byId("listed-as").replaceChildren(...picked("files").map((file, number) => {
    const label = document.createElement("label");
    const field = Object.assign(document.createElement("input"), { id: `as-${number}`, placeholder: "files/photo.jpg" });
    label.append(`If its name leaves doubt, the item's path for ${JSON.stringify(file.name)} (--as) `, field);
    return label;
  }));
}

/** A browser refuses to read a file that has changed since it was picked. @param {Blob} file */
const isAsPicked = (file) => (file.size ? file.slice(0, 1) : file).arrayBuffer().then((bytes) => file.size > 0 || !bytes.byteLength, () => false);

/** She may have edited a file while she was in another window. */
async function checkIfEdited() {
  for (const file of gather()?.values() ?? []) if (!(await isAsPicked(file))) return check();
}

// A folder brings its own certificate.
byId("folder").addEventListener("change", () => (byId("file").value = ""));
byId("file").addEventListener("change", () => (byId("folder").value = ""));
byId("files").addEventListener("change", offerPaths);
// A field tells of a change only once she has left it. A chooser in which she picks the same file again tells of a cancel.
for (const kind of ["input", "change", "cancel"]) {
  byId("form").addEventListener(kind, ({ target }) => (kind === "input") !== (/** @type {HTMLInputElement} */ (target).type === "file") && check());
}
byId("form").addEventListener("submit", (event) => event.preventDefault());
byId("form").addEventListener("reset", () => setTimeout(() => (offerPaths(), check())));
addEventListener("focus", checkIfEdited);
offerPaths();
check();
