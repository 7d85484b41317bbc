// The fleet's health, and for operators that of the pool's own machines.

import { call } from "./api.js";
import { badge, bar, card, count, element, foreign, percent, table, tile } from "./dom.js";

/** @typedef {import("./api.js").Fleet} Fleet */

const shownKinds = 5;

/** @type {(fleet: Fleet) => HTMLElement} */
export function fleetFigures(fleet) {
  /** @type {[string, number][]} */
  const standings = ["trusted", "novice", "caught", "banned"].map((standing) => [standing, fleet.standings[standing] ?? 0]);
  const others = standings.slice(1).filter(([, n]) => n > 0).map(([standing, n]) => `${count(n)} ${standing}`);
  return element("div.tiles",
    tile("Workers connected", count(fleet.connected),
      bar([["running", fleet.connected]], fleet.enrolled), element("small", `of ${count(fleet.enrolled)} enrolled`)),
    tile("Slots busy", percent(fleet.busy, fleet.slots),
      bar([["running", fleet.busy]], fleet.slots), element("small", `${count(fleet.busy)} of ${count(fleet.slots)}`)),
    tile("Trusted workers", count(standings[0][1]), bar(standings, fleet.enrolled), element("small", others.join(" · "))),
    tile("Owners at work", count(fleet.owners), element("small", "A shard's voters must have different owners.")));
}

/** @type {(title: string, counts: Record<string, number>, whole: number) => HTMLElement} */
function kinds(title, counts, whole) {
  const commonest = Object.entries(counts).sort((a, b) => b[1] - a[1]).slice(0, shownKinds);
  return card(title, ...commonest.map(([kind, n]) =>
    element("div.kind", element("span", foreign(kind)), bar([["running", n]], whole), element("span.number", count(n)))));
}

/** @type {(fleet: Fleet) => HTMLElement} */
export const fleetMakeUp = (fleet) =>
  element("div.tiles", kinds("Agent versions", fleet.versions, fleet.connected), kinds("Platforms", fleet.platforms, fleet.connected));

/** @returns {Promise<HTMLElement[]>} */
export async function operatorCards() {
  /** @type {[{findings: import("./api.js").Finding[]}, {coordinators: import("./api.js").Coordinator[]}, {workers: import("./api.js").Worker[]}]} */
  const [{ findings }, { coordinators }, { workers }] =
    await Promise.all([call("/diagnosis"), call("/pool"), call("/workers?standing=caught&limit=10")]);
  return [
    card("Health", table(["State", "Check", "Finding"], findings.map((f) => [badge(f.severity), f.subject, foreign(f.message)]))),
    card("Coordinators", table(["State", "Name", "Role", "Address"],
      coordinators.map((c) => [badge(c.reachable ? "ok" : "problem"), c.name, c.role, element("code", c.address)]))),
    card("Caught workers", workers.length === 0
      ? element("p.empty", "None.")
      : table(["Worker ", "Name", "Owner", "Why"], workers.map((w) => [String(w.id), foreign(w.name), foreign(w.owner), w.why]))),
  ];
}
