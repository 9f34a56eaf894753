// A service worker. It outlives the program, so that a tab which the browser restores shows no page of whoever has taken the port.

// The program puts its own here. No request carries it.
const WATCHWORD = "$watchword";

const STOPPED = `<!doctype html><title>Alibi</title><p id="stopped">Alibi has stopped. Close this tab, and start Alibi again.</p>`;

// The tab leaves the address at once, since whoever serves that can replace this worker.
const LEAVING = `<script>location.replace(URL.createObjectURL(new Blob([${JSON.stringify(STOPPED)}], { type: "text/html" })))</script>`;

/** @param {Request} request */
async function ownPage(request) {
  const response = await fetch(request).catch(() => null);
  return response?.headers.get("x-watchword") === WATCHWORD ? response : new Response(LEAVING, { headers: { "content-type": "text/html" } });
}

addEventListener("fetch", (/** @type {any} */ event) => event.request.mode === "navigate" && event.respondWith(ownPage(event.request)));
