// What only operators see: the pool's health, its activity, and the workers that it distrusts.

import { call } from "./api.js";
import { lastDay } from "./day.js";
import { amended, badge, card, count, element, foreign, link, table, when } from "./dom.js";

/** @typedef {import("./api.js").Activity} Activity */
/** @typedef {import("./api.js").Worker} Worker */

const workersOnAPage = 25;

/**
 * @param {"caught" | "banned"} standing
 * @param {string} title
 * @param {URLSearchParams} address
 * @returns {Promise<HTMLElement>}
 */
async function distrusted(standing, title, address) {
  const after = address.get(standing) ?? "";
  /** @type {{workers: Worker[], next?: string}} */
  const page = await call(`/workers?${new URLSearchParams({ standing, after, limit: String(workersOnAPage) })}`);
  const rows = page.workers.map((w) => {
    const last = w.verdicts?.at(-1);
    return [String(w.id), foreign(w.name), foreign(w.owner), last && element("code", last.job), last && element("span.nowrap", when(last.time)), w.why];
  });
  /** @type {(caption: string, after: string) => HTMLElement} */
  const turn = (caption, after) => link(amended(address, { [standing]: after }), caption, "a.button");
  return card(title,
    rows.length === 0 ? element("p.empty", "None.") : element("div.workers", table(["Worker ", "Name", "Owner", "Last caught in", "When", "Why"], rows)),
    element("nav", after && turn("First", ""), page.next && turn("More", page.next)));
}

/**
 * A narrow screen may break the host, but half of a port would read as another.
 * @type {(address: string) => HTMLElement}
 */
const hostAndPort = (address) => element("code", element("bdi", ...address.split(/(:\d+)$/).map((part, i) => (i === 1 ? element("span.nowrap", part) : part))));

/** @type {(address: URLSearchParams) => Promise<HTMLElement[]>} */
export async function operatorCards(address) {
  /** @type {[{findings: import("./api.js").Finding[]}, {coordinators: import("./api.js").Coordinator[]}, Activity, HTMLElement, HTMLElement]} */
  const [{ findings }, { coordinators }, { owners, samples, now }, caught, banned] = await Promise.all([
    call("/diagnosis"), call("/pool"), call("/pool/activity"),
    distrusted("caught", "Caught workers", address), distrusted("banned", "Banned workers", address),
  ]);
  return [
    card("Health", table(["State", "Check", "Finding"], findings.map((f) => [badge(f.severity), f.subject, foreign(f.message)]))),
    lastDay(samples, now),
    card("Coordinators", table(["State", "Name", "Role", "Address"],
      coordinators.map((c) => [badge(c.reachable ? "ok" : "problem"), c.name, c.role, hostAndPort(c.address)]))),
    caught,
    banned,
    card("The largest owners", table(["Owner", "Slots ", "Connected ", "Enrolled ", "Caught "],
      owners.map((o) => [foreign(o.name), ...[o.slots, o.connected, o.workers, o.caught].map(count)]))),
  ];
}
