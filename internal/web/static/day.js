// The pool's last day, in charts.

import { bytes, card, count, duration, element, percent } from "./dom.js";

/** @typedef {import("./api.js").Activity["samples"][number]} Sample */

/** @type {(ms: number) => string} */
const clock = (ms) => new Date(ms).toLocaleString("en-GB", { weekday: "short", hour: "2-digit", minute: "2-digit" });

/** @type {(n: number) => string} */
const rounded = (n) => count(n < 10 ? Number(n.toPrecision(2)) : Math.round(n));

/**
 * Each column stands at its own time, so a time with no leader shows as a gap.
 * @param {string} title
 * @param {Sample[]} samples
 * @param {Exclude<keyof Sample, "time">} field
 * @param {(value: number) => string} format
 * @returns {HTMLElement}
 */
function overTime(title, samples, field, format) {
  if (samples.length < 2) return card(title, element("p.empty", "The first figures come within half a minute."));
  const [times, values] = [samples.map((sample) => Date.parse(sample.time)), samples.map((sample) => sample[field])];
  const steps = times.slice(1).map((time, i) => time - times[i]).sort((a, b) => a - b);
  const step = steps[steps.length >> 1];
  const [first, span, top] = [times[0], times[times.length - 1] - times[0] + step, Math.max(1, ...values)];
  const columns = values.map((value, i) => {
    const column = element("span");
    Object.assign(column.style, { left: `${(100 * (times[i] - first)) / span}%`, width: `${(100 * step) / span}%`, height: `${(100 * value) / top}%` });
    return column;
  });
  /** @type {(spec: string, label: (share: number) => string) => HTMLElement} */
  const axis = (spec, label) => element(spec, ...[0, 0.5, 1].map((share) => element("span", label(share))));
  return card(title,
    element("figure.plot",
      axis("div.axis.up", (share) => format(share * top)), element("div.chart", ...columns), axis("div.axis.along", (share) => clock(first + share * span))),
    element("small", `Now ${format(values[values.length - 1])}`));
}

/** @type {(samples: Sample[]) => HTMLElement} */
export const lastDay = (samples) => element("div.tiles.day",
  overTime("Workers connected", samples, "connected", rounded),
  overTime("Slots busy", samples, "busy_share", (share) => percent(share, 1)),
  overTime("Shards accepted a second", samples, "shards_per_second", rounded),
  overTime("Running jobs", samples, "running_jobs", rounded),
  overTime("Their median wait so far", samples, "wait_seconds", duration),
  overTime("Stored for analysts", samples, "stored_bytes", bytes));
