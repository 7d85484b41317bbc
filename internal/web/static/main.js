// Signs in, and keeps the view that the address names up to date.

import { call, Refusal } from "./api.js";
import { fleetFigures, fleetMakeUp, operatorCards } from "./fleet.js";
import { jobView } from "./job.js";
import { jobList } from "./jobs.js";

const refreshMs = 2000;

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {import("./api.js").Account} account
 * @returns {Promise<HTMLElement[]>}
 */
async function build(account) {
  const address = new URLSearchParams(location.hash.slice(1));
  const job = address.get("job");
  if (job) return jobView(job);
  const [fleet, middle] = await Promise.all([
    call("/fleet"),
    account.role === "operator" ? operatorCards() : jobList(address.get("after") ?? ""),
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

/** @param {import("./api.js").Account} [account] */
function showAccount(account) {
  byId("account").textContent = account ? `${account.name} · ${account.role}` : "";
  byId("sign-out").hidden = !account;
  byId("sign-in").hidden = !!account;
}

let latest = 0;
let timer = 0;

async function refresh() {
  const turn = ++latest;
  clearTimeout(timer);
  let outage = "";
  try {
    const account = await call("/me");
    showAccount(account);
    const view = await build(account);
    // A slow answer must not paint over a newer one: progress would seem to fall.
    if (turn !== latest) return;
    update(byId("view"), view);
  } catch (error) {
    if (turn !== latest) return;
    const refusal = error instanceof Refusal && error.status < 500 ? error : undefined;
    if (refusal) update(byId("view"), []);
    if (refusal?.status === 401) {
      byId("outage").hidden = true;
      showAccount();
      return;
    }
    outage = refusal?.message ?? "The pool does not answer, so this page may be out of date. Still trying.";
  }
  byId("outage").textContent = outage;
  byId("outage").hidden = !outage;
  if (!document.hidden) timer = setTimeout(refresh, refreshMs);
}

byId("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const field = /** @type {HTMLInputElement} */ (byId("token"));
  try {
    await call("/session", { method: "POST", headers: { Authorization: `Bearer ${encodeURIComponent(field.value.trim())}` } });
    field.value = byId("refusal").textContent = "";
    refresh();
  } catch (error) {
    byId("refusal").textContent = error instanceof Refusal ? error.message : "The pool does not answer.";
  }
});
byId("sign-out").addEventListener("click", () => call("/session", { method: "DELETE" }).finally(refresh));
addEventListener("hashchange", refresh);
document.addEventListener("visibilitychange", refresh);
refresh();
