// The reporter's page: joining, locking, and showing whichever part fits her home.

import { byId, call, count, live } from "../../web/page/web.js";
import { anyHasDraft, hasDraft, showCompose } from "./compose.js";
import { showCountries } from "./countries.js";
import { showMail } from "./mail.js";
import { attempt, onSubmit, sentence } from "./view.js";

const part = (/** @type {string} */ id) => byId(id, HTMLElement);
const form = (/** @type {string} */ id) => byId(id, HTMLFormElement);
const field = (/** @type {string} */ id) => byId(id, HTMLInputElement);
const settings = byId("settings", HTMLDialogElement);

/** @type {import("./view.js").View | undefined} */
let shown;
/** Whether it was Lock that asked for a passphrase. */
let isLocking = false;

/** @param {import("./view.js").View} view */
function show(view) {
  const [{ stage, home }, before] = [view, shown?.stage];
  shown = view;
  // A new page holds nothing of what the old one showed.
  if (before === "open" && stage !== "open") {
    part("open").hidden = true;
    return location.reload();
  }
  ["new", "locked", "open"].forEach((id) => (part(id).hidden = id !== stage));
  if (stage !== before) part(stage).querySelector(/** @type {"input"} */ ("input, textarea"))?.focus();
  part("problem").textContent = [view.problem ?? [], home?.damaged ?? []].flat().map(sentence).join(" ");
  part("show-settings").hidden = part("lock").hidden = !home;
  if (!home) return;
  part("network").textContent = home.network;
  if (part("key").textContent !== home.key) part("key").textContent = home.key;
  part("old-label").hidden = part("unprotect").hidden = !home.has_passphrase;
  part("keep-record").textContent = home.record.is_kept ? "Destroy it, and keep none" : "Keep a record from now on";
  showCountries(home);
  showCompose(view, home);
  showMail(view, home);
}

/** @param {string | null} passphrase */
async function protect(passphrase) {
  await call("passphrase", { old: field("old-passphrase").value, new: passphrase });
  if (isLocking && passphrase !== null) await lock();
  settings.close();
}

const hasWaiting = () => shown?.home?.items.some((item) => item.state.is === "waiting");
const mayDropDraft = async () =>
  !(await anyHasDraft()) || confirm(`What you are writing${hasDraft() ? "" : " in another tab"} is not posted, and will be lost.`);
const lock = async () => (await mayDropDraft()) && call("lock", null);

onSubmit(form("join"), async () => {
  const asked = { invitation: byId("invitation", HTMLTextAreaElement).value, via_landmark: field("via-landmark").checked };
  await call("join", asked).finally(() => (part("landmark-choice").hidden = false));
  form("join").reset();
});
onSubmit(form("rejoin"), async () => {
  await call("join", { invitation: field("new-invitation").value, via_landmark: false });
  settings.close();
});
onSubmit(form("unlock"), () => call("unlock", field("passphrase").value).finally(() => form("unlock").reset()));
onSubmit(form("protect"), async () => {
  if (field("new-passphrase").value !== field("same-passphrase").value) throw new Error("the two differ");
  await protect(field("new-passphrase").value);
});
onSubmit(form("record"), async () => {
  const { is_kept, items } = shown?.home?.record ?? { is_kept: false, items: 0 };
  const copies = shown?.home?.items.filter((item) => item.kept).length;
  const rest = copies ? ` Your outbox still has all of ${count(copies, "item")} that an editor has, messages too, until you press Remove there.` : "";
  if (!is_kept || confirm(`Destroy your record of ${count(items, "item")}, with the certificates? Your editors keep theirs.${rest}`)) await call("record", !is_kept);
});
part("unprotect").onclick = () => attempt(form("protect"), () => protect(null));
part("show-settings").onclick = () => {
  isLocking = false;
  settings.showModal();
};
part("hide-settings").onclick = () => settings.close();
settings.onclose = () => settings.querySelectorAll("form").forEach((each) => each.reset());
part("lock").onclick = () => {
  isLocking = !shown?.home?.has_passphrase;
  isLocking ? settings.showModal() : lock();
};
part("quit").onclick = async () => {
  if ((await mayDropDraft()) && (!hasWaiting() || confirm("An item is still waiting. It will go when you next start Alibi."))) {
    form("compose").reset();
    // The program may be gone before it has answered.
    call("quit", null).catch(() => {});
  }
};
window.ononline = () => hasWaiting() && call("hurry", null);
window.onbeforeunload = (event) => {
  if (shown?.stage === "open" && settings.isConnected && hasDraft()) event.preventDefault();
};
live("live", show);
