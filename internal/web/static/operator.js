// What only operators see: the pool's health, its activity, and the workers that it distrusts.

import { call } from "./api.js";
import { badge, bytes, card, chart, count, element, foreign, link, table, when } from "./dom.js";

/** @typedef {import("./api.js").Activity} Activity */
/** @typedef {import("./api.js").Worker} Worker */

const workersOnAPage = 25;

/**
 * @param {string} title
 * @param {Activity["samples"]} samples
 * @param {"shards_per_second" | "stored_bytes"} field
 * @param {(value: number) => string} format
 * @returns {HTMLElement}
 */
function overTime(title, samples, field, format) {
  const values = samples.map((sample) => sample[field]);
  const caption = values.length > 0 && `Now ${format(values[values.length - 1])}, and at most ${format(Math.max(...values))} since ${when(samples[0].time)}.`;
  return card(title, element("figure", chart(values.map(() => 0), values), element("figcaption", caption)));
}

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
  const turn = (caption, after) => link(`#${new URLSearchParams({ ...Object.fromEntries(address), [standing]: after })}`, caption, "a.button");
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
  const [{ findings }, { coordinators }, { owners, samples }, caught, banned] = await Promise.all([
    call("/diagnosis"), call("/pool"), call("/pool/activity"),
    distrusted("caught", "Caught workers", address), distrusted("banned", "Banned workers", address),
  ]);
  return [
    card("Health", table(["State", "Check", "Finding"], findings.map((f) => [badge(f.severity), f.subject, foreign(f.message)]))),
    element("div.tiles",
      overTime("Shards accepted a second", samples, "shards_per_second", (rate) => count(rate < 10 ? Number(rate.toPrecision(2)) : Math.round(rate))),
      overTime("Stored for analysts", samples, "stored_bytes", bytes)),
    card("Coordinators", table(["State", "Name", "Role", "Address"],
      coordinators.map((c) => [badge(c.reachable ? "ok" : "problem"), c.name, c.role, hostAndPort(c.address)]))),
    caught,
    banned,
    card("The largest owners", table(["Owner", "Slots ", "Connected ", "Enrolled ", "Caught "],
      owners.map((o) => [foreign(o.name), ...[o.slots, o.connected, o.workers, o.caught].map(count)]))),
  ];
}
