// Signs in, and keeps the view that the address names up to date.

import { call, Refusal } from "./api.js";
import { endDoubt, forgetUndecided, NotSent, onDoubtEnded } from "./changes.js";
import { act } from "./controls.js";
import { amended } from "./dom.js";
import { fleetFigures, fleetMakeUp } from "./fleet.js";
import { jobView } from "./job.js";
import { jobList, listAddress } from "./jobs.js";
import { operatorCards } from "./operator.js";

const refreshMs = 2000;
// The status with which `tidepool web` says so.
const gatewayDown = 504;
// Stored from a click on "Sign out" until the pool has confirmed it, so that an outage or a reload cannot undo it.
const signingOut = "signing-out";

const currentAddress = () => new URLSearchParams(location.hash.slice(1));

// Sorting a table, or turning its pages, leaves the view the same.
const currentView = () => String(["job", "search", "state", "after"].map((term) => currentAddress().get(term)));

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {import("./api.js").Account} account
 * @returns {Promise<HTMLElement[]>}
 */
async function build(account) {
  const address = currentAddress();
  const job = address.get("job");
  if (job) return jobView(job, account.name, address);
  const [fleet, middle] = await Promise.all([
    call("/fleet"),
    account.role === "operator" ? operatorCards(address) : jobList(address, account.name),
  ]);
  return [fleetFigures(fleet), ...middle, fleetMakeUp(fleet)];
}

/**
 * Replaces only what has changed, so that focus and selected text elsewhere stay.
 * @param {Node} old
 * @param {Node[]} children
 */
function update(old, children) {
  children.forEach((child, i) => {
    const before = old.childNodes[i];
    if (!before) old.appendChild(child);
    else if (before.cloneNode().isEqualNode(child.cloneNode())) update(before, [...child.childNodes]);
    else before.replaceWith(child);
  });
  while (old.childNodes.length > children.length) old.lastChild?.remove();
}

/**
 * Carries typed text and the focus over to a form that has moved, as one does when its neighbours change.
 * @param {() => void} redraw
 */
function keepingDrafts(redraw) {
  const fields = () => new Map([...byId("view").querySelectorAll("input")].map((field) => [JSON.stringify(field.form?.dataset), field]));
  const [before, focused] = [fields(), document.activeElement];
  redraw();
  for (const [deed, field] of fields()) {
    const old = before.get(deed);
    if (!old || old === field) continue;
    field.value = old.value;
    if (old === focused) field.focus({ preventScroll: true });
  }
}

/** @param {import("./api.js").Account} [account] */
function showAccount(account) {
  byId("account").textContent = account ? `${account.name} · ${account.role}` : "";
  byId("sign-out").hidden = !account;
  byId("sign-in").hidden = !!account;
}

/** @type {(id: string, text: string) => void} */
function notify(id, text) {
  byId(id).textContent = text;
  byId(id).hidden = !text;
}

/** @type {(error: unknown) => string} */
function describeOutage(error) {
  if (localStorage.getItem(signingOut)) return "You are not signed out yet, because the pool does not answer. Keep this page open: it is still trying.";
  let cause = "The pool does not answer.";
  if (error instanceof Refusal) {
    // The gateway's words name the coordinators that are silent.
    cause = error.status === gatewayDown ? "No gateway of the pool answers." : `The pool is ${error.busy ? "busy" : "paused"}: ${error.message.replace(/\.$/, "")}.`;
  }
  return `${cause} Accepted work is safe, and jobs will go on by themselves. This page is still trying.`;
}

let latest = 0;
let timer = 0;
let shownView = currentView();

async function refresh() {
  const turn = ++latest;
  clearTimeout(timer);
  let outage = "";
  try {
    if (localStorage.getItem(signingOut)) await call("/session", { method: "DELETE", headers: { "Tidepool-Page": "yes" } });
    const account = await call("/me");
    if (turn !== latest) return;
    if (account.role === "operator" && currentAddress().has("job")) location.hash = ""; // an analyst has left it there
    showAccount(account);
    endDoubt();
    const view = await build(account);
    // A slow answer must not paint over a newer one: progress would seem to fall.
    if (turn !== latest) return;
    if (shownView !== currentView()) startAfresh();
    keepingDrafts(() => update(byId("view"), view));
    revealNewPair();
  } catch (error) {
    if (turn !== latest) return;
    if (shownView !== currentView()) startAfresh();
    const refusal = error instanceof Refusal && error.status < 500 ? error : undefined;
    // An analyst's figures stay true, if old. An operator's "all are up" would not.
    if (refusal || byId("view").querySelector(".badge.ok")) update(byId("view"), []);
    if (refusal?.status === 401) {
      localStorage.removeItem(signingOut);
      forgetUndecided();
      notify("outage", "");
      notify("failure", "");
      showAccount();
      return;
    }
    outage = refusal?.message ?? describeOutage(error);
  }
  notify("outage", outage);
  byId("view").classList.toggle("stale", !!outage);
  if (!document.hidden) timer = setTimeout(refresh, refreshMs);
}

let shownPair = "";

// Two variants may be chosen far below where they are then shown.
function revealNewPair() {
  const pair = currentAddress().get("compare") ?? "";
  if (pair !== shownPair) byId("view").querySelector(".pair")?.scrollIntoView({ block: "nearest" });
  shownPair = pair;
}

// A new view keeps neither the last one's place, nor what was typed into it, nor its failure. A change that is in doubt speaks up again once it is decided.
function startAfresh() {
  shownView = currentView();
  update(byId("view"), []);
  notify("failure", "");
  scrollTo(0, 0);
}

// The first click of a double click may have put another button under the second.
byId("view").addEventListener("click", (event) => {
  if (event.detail > 1 && /** @type {Element} */ (event.target).closest("button")) event.preventDefault();
});
// A state's link also searches for what has been typed beside it.
byId("view").addEventListener("click", (event) => {
  const chip = /** @type {HTMLAnchorElement | null} */ (/** @type {Element} */ (event.target).closest("a.chip"));
  const search = chip?.closest(".controls")?.querySelector("input")?.value.trim();
  if (chip && search !== undefined) chip.hash = listAddress(new URLSearchParams(chip.hash.slice(1)), { search });
});
byId("view").addEventListener("submit", async (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const { action = "", job: id = "", noun = "job", name, value = String(new FormData(form).get("value") ?? "").trim() } = form.dataset;
  if (action === "search") {
    location.hash = listAddress(currentAddress(), { search: value });
    return;
  }
  if (action === "filter") {
    location.hash = amended(currentAddress(), { only: value, from: "" });
    return;
  }
  // By the time of the answer, the analyst may have tried something else, or left the job.
  notify("failure", "");
  const deed = `"${form.querySelector("button")?.textContent}" on ${noun} ${id}`;
  try {
    const job = await act(deed, action, id, value, name ? `the ${noun} "${name}"` : `this ${noun}`, name ?? "");
    form.reset();
    if (job && currentAddress().get("job") === id) location.hash = `job=${job.job}`;
    refresh();
  } catch (error) {
    const refused = error instanceof RangeError || (error instanceof Refusal && ![502, 504].includes(error.status));
    if (error instanceof NotSent) notify("failure", `${deed} was not sent, because ${error.message}.`);
    else notify("failure", refused ? `${deed} was refused: ${error.message}` : `${deed} got no answer, so it may or may not have been done.`);
  }
});
onDoubtEnded((text) => notify("failure", text));
byId("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const field = /** @type {HTMLInputElement} */ (byId("token"));
  try {
    await call("/session", { method: "POST", headers: { "Tidepool-Page": "yes", Authorization: `Bearer ${encodeURIComponent(field.value.trim())}` } });
    field.value = byId("refusal").textContent = "";
    refresh();
  } catch (error) {
    byId("refusal").textContent = error instanceof Refusal ? error.message : "The pool does not answer.";
  }
});
byId("sign-out").addEventListener("click", () => {
  localStorage.setItem(signingOut, "yes");
  startAfresh();
  refresh();
});
addEventListener("hashchange", refresh);
document.addEventListener("visibilitychange", refresh);
refresh();
