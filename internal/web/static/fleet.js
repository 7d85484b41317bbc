// The fleet in figures.

import { bar, card, count, element, foreign, percent, tile } from "./dom.js";

/** @typedef {import("./api.js").Fleet} Fleet */

const shownKinds = 10;

/** @type {(fleet: Fleet) => HTMLElement} */
export function fleetFigures(fleet) {
  /** @type {[string, number][]} */
  const standings = ["trusted", "novice", "caught", "banned"].map((standing) => [standing, fleet.standings[standing] ?? 0]);
  const others = standings.slice(1).filter(([, n]) => n > 0).map(([standing, n]) => `${count(n)} ${standing}`);
  return element("div.tiles.fleet",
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
  element("div.tiles.fleet", kinds("Agent versions", fleet.versions, fleet.connected), kinds("Platforms", fleet.platforms, fleet.connected));
