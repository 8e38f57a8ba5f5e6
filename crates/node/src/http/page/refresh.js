// Keeps the status page current. It replaces only the parts that have changed, leaves alone any in
// which text is selected, and goes on trying while the node does not answer.

const EVERY_MS = 2000;
const PATIENCE_MS = 10000;

/** @type {number} */
let heardAt = Date.now();

/**
 * @param {Document} fresh
 * @returns {void}
 */
function show(fresh) {
  const selection = getSelection();
  for (const part of fresh.querySelectorAll("body > [id]")) {
    const old = document.getElementById(part.id);
    const isSelected = old && selection?.type === "Range" && selection.containsNode(old, true);
    if (old && !isSelected && !old.isEqualNode(part)) {
      old.replaceWith(part);
    }
  }
  document.title = fresh.title;
}

/** @returns {Promise<string>} Why the page is out of date, or nothing. */
async function load() {
  try {
    // The page's own address may hold a password, which `fetch` refuses.
    const address = location.origin + location.pathname;
    const reply = await fetch(address, { signal: AbortSignal.timeout(PATIENCE_MS) });
    if (!reply.ok) {
      return `The page was refused with status ${reply.status}.`;
    }
    show(new DOMParser().parseFromString(await reply.text(), "text/html"));
    heardAt = Date.now();
    return "";
  } catch {
    return "This node does not answer.";
  }
}

const silence = document.body.insertBefore(document.createElement("p"), document.body.firstChild);
Object.assign(silence, { className: "note bad silence", role: "alert", hidden: true });

/** @returns {Promise<void>} */
async function refresh() {
  const cause = await load();
  const age = Math.round((Date.now() - heardAt) / 1000);
  silence.hidden = !cause;
  silence.textContent = cause && `${cause} What follows is ${age} s old.`;
  setTimeout(refresh, EVERY_MS);
}
setTimeout(refresh, EVERY_MS);
