// The pool's last day, in charts with a time axis.

import { bytes, card, count, element } from "./dom.js";

/** @typedef {import("./api.js").Sample} Sample */
/** @typedef {{from: number, to: number, ticks: number[]}} Axis times in milliseconds */

const minute = 60_000;
// A younger pool gets a shorter axis. Each length has the minutes between its ticks.
const axes = [[10, 2], [60, 10], [6 * 60, 60], [24 * 60, 4 * 60]];
// Samples that are further apart leave a gap, in which no coordinator led.
const mostSlackMs = 3000;

/** @type {(sample: Sample) => number} */
const endOf = (sample) => Date.parse(sample.time);

/** @type {(sample: Sample) => number} */
const startOf = (sample) => endOf(sample) - 1000 * sample.seconds;

/** @type {(samples: Sample[], to: number) => Axis} */
function axisFor(samples, to) {
  const age = samples.length > 0 ? to - startOf(samples[0]) : 0;
  const [length, step] = (axes.find(([minutes]) => age <= minutes * minute) ?? axes[axes.length - 1]).map((minutes) => minutes * minute);
  const from = to - length;
  const local = -new Date(to).getTimezoneOffset() * minute;
  const first = Math.ceil((from + local) / step) * step - local;
  return { from, to, ticks: Array.from({ length: length / step }, (_, i) => first + i * step) };
}

/** @type {(axis: Axis, time: number) => number} */
const percentAlong = ({ from, to }, time) => Number(((100 * (Math.min(Math.max(time, from), to) - from)) / (to - from)).toFixed(2));

/** @type {(tag: string, attributes: Record<string, string>, ...children: Element[]) => Element} */
function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}

/**
 * Outlines the area under each unbroken run of samples, in a square of 100.
 * @type {(axis: Axis, samples: Sample[], heights: number[]) => string}
 */
function outline(axis, samples, heights) {
  return samples.map((sample, i) => {
    const begins = i === 0 || startOf(sample) - endOf(samples[i - 1]) > mostSlackMs;
    const level = (100 - heights[i]).toFixed(1);
    return `${begins ? `${i > 0 ? "V100" : ""}M${percentAlong(axis, startOf(sample))} 100` : ""}V${level}H${percentAlong(axis, endOf(sample))}`;
  }).join("") + (samples.length > 0 ? "V100" : "");
}

/** @type {(time: number) => string} */
const clock = (time) => new Date(time).toLocaleTimeString("en-GB", { timeStyle: "short" });

/** @type {(rate: number) => string} */
const rounded = (rate) => count(rate < 10 ? Number(rate.toPrecision(2)) : Math.round(rate));

/** @type {(samples: Sample[], now: string) => HTMLElement} */
export function lastDay(samples, now) {
  const axis = axisFor(samples, Date.parse(now));
  /** @type {(title: string, tone: string, values: number[], format: (value: number) => string) => HTMLElement} */
  const plot = (title, tone, values, format) => {
    const most = Math.max(0, ...values);
    const picture = shape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title },
      shape("path", { class: "hours", d: axis.ticks.map((tick) => `M${percentAlong(axis, tick)} 0V100`).join("") }),
      shape("path", { class: tone, d: outline(axis, samples, values.map((value) => (100 * value) / (most || 1))) }));
    const times = axis.ticks.map((tick) => {
      const label = element("span", clock(tick));
      label.style.left = `${percentAlong(axis, tick)}%`;
      return label;
    });
    const caption = values.length === 0 ? "There is no sample yet."
      : `Lately ${format(values[values.length - 1])}, and at most ${format(most)} at ${clock(endOf(samples[values.lastIndexOf(most)]))}.`;
    return card(title, element("figure",
      element("div.plot", element("div.scale", element("span", most > 0 && format(most)), element("span", "0")), picture, element("div.times", ...times)),
      element("figcaption", caption)));
  };
  return element("div.tiles.day",
    plot("Workers connected", "running", samples.map((s) => s.agents), count),
    plot("Shards accepted a second", "sealed", samples.map((s) => s.shards_per_second), rounded),
    plot("Slots busy", "running", samples.map((s) => s.busy_slots), count),
    plot("Stored for analysts", "sealed", samples.map((s) => s.stored_bytes), bytes));
}
