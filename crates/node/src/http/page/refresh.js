// Keeps the status page current. It replaces only the parts that have changed, and goes on trying
// while the node does not answer. A part in which text is selected waits and says so, unless it is
// the verdicts.

const EVERY_MS = 2000;
const LATE_MS = 2000;
const PATIENCE_MS = 10000;

/** @type {number} */
let heardAt = Date.now();

/**
 * @param {Document} page
 * @returns {void}
 */
function nameNode(page) {
  for (const place of page.querySelectorAll(".url")) {
    place.textContent = location.origin;
  }
}

/**
 * @param {Document} fresh
 * @returns {void}
 */
function show(fresh) {
  const selection = getSelection();
  nameNode(fresh);
  for (const part of fresh.querySelectorAll("body > [id]")) {
    const old = document.getElementById(part.id);
    const isSelected = old && selection?.type === "Range" && selection.containsNode(old, true);
    if (!old || old.isEqualNode(part)) {
      continue;
    }
    if (isSelected && part.id !== "verdicts") {
      old.classList.add("held");
      continue;
    }
    const focused = [...old.querySelectorAll("a")].findIndex((it) => it === document.activeElement);
    old.replaceWith(part);
    part.querySelectorAll("a")[focused]?.focus({ preventScroll: true });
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

/**
 * @param {string} cause Why the page is out of date, or nothing.
 * @returns {void}
 */
function warn(cause) {
  const age = Math.round((Date.now() - heardAt) / 1000);
  silence.hidden = !cause;
  silence.textContent = cause && `${cause} What follows is ${age} s old.`;
}

/** @returns {Promise<void>} */
async function refresh() {
  const late = setInterval(warn, LATE_MS, "This node has yet to answer.");
  const cause = await load();
  clearInterval(late);
  warn(cause);
  setTimeout(refresh, EVERY_MS);
}
nameNode(document);
setTimeout(refresh, EVERY_MS);
