// A sweep's table of results. It is fetched whole, and sorted and turned here. The address holds how it is shown.

import { call, prefix } from "./api.js";
import { amended, badge, card, count, element, foreign, form, input, link, table } from "./dom.js";

/** @typedef {import("./api.js").Job} Job */
/** @typedef {import("./api.js").SweepTable} SweepTable */
/** @typedef {import("./dom.js").Child} Child */

const rowsOnAPage = 50;
// The pool reads every variant's outputs for a table. So while shards come in, it rests for leastRestMs between two, and restFactor times as long as one took.
const leastRestMs = 10_000;
const restFactor = 20;
const timeoutMs = 120_000;
// The rest of the page waits no longer for it.
const patienceMs = 1500;

/** @type {{key: string, state?: string, progress?: string, restsUntil: number, busy?: boolean, table?: SweepTable, failure?: string}} */
let cached = { key: "", restsUntil: 0 };

/** @type {(job: Job, analyst: string) => Promise<typeof cached>} */
async function tableOf(job, analyst) {
  const key = `${job.job} ${analyst}`; // the next to sign in may be allowed fewer of its variants
  if (cached.key !== key) cached = { key, restsUntil: 0 };
  const entry = cached;
  const state = JSON.stringify([job.state, job.dispute, job.shards, job.members?.count, job.assurance]);
  const progress = JSON.stringify([job.accepted, job.screened, job.members?.ended, job.members?.paused]);
  const began = performance.now();
  if (entry.busy || (entry.state === state && (began < entry.restsUntil || (entry.progress === progress && !entry.failure)))) return entry;
  entry.busy = true;
  const asked = call(`/jobs/${job.job}/table`, { signal: AbortSignal.timeout(timeoutMs) })
    .then((table) => ({ table, failure: undefined }), (error) => ({ table: undefined, failure: error.message }))
    .then((answer) => {
      const restsUntil = performance.now() + Math.max(leastRestMs, restFactor * (performance.now() - began));
      Object.assign(entry, answer, { state, progress, restsUntil, busy: false });
    });
  await Promise.race([asked, new Promise((resolve) => setTimeout(resolve, patienceMs))]);
  return entry;
}

/** @type {(cell: string) => number} */
const numberIn = (cell) => (/^[-+]?(Inf|\d+(\.\d+)?(e[-+]?\d+)?)$/i.test(cell) ? Number(cell.replace("Inf", "Infinity")) : NaN);

/** @type {(cell: string) => boolean} */
const isWhole = (cell) => /^-?\d+$/.test(cell);

/**
 * Whole numbers are exact, since an output of 64 bits has more digits than a float.
 * @type {(a: string, b: string) => number | bigint}
 */
const minus = (a, b) => (isWhole(a) && isWhole(b) ? BigInt(a) - BigInt(b) : numberIn(a) - numberIn(b));

const words = new Intl.Collator("en", { numeric: true });

/** @type {(rows: string[][], column: number) => boolean} */
const hasNumbers = (rows, column) => rows.every((row) => !row[column] || !Number.isNaN(numberIn(row[column])));

/**
 * Empty cells come last either way.
 * @type {(rows: string[][], column: number, sign: number) => string[][]}
 */
function sorted(rows, column, sign) {
  const numeric = hasNumbers(rows, column);
  const keyed = rows.map((row) => ({ row, cell: row[column], number: numberIn(row[column]) }));
  return keyed.sort((a, b) => Number(!a.cell) - Number(!b.cell) ||
    sign * (numeric ? a.number - b.number || Number(minus(a.cell, b.cell)) || 0 : words.compare(a.cell, b.cell))).map(({ row }) => row);
}

/** @type {(value: number | bigint) => string} */
function brief(value) {
  if (typeof value === "bigint") return value.toLocaleString("en");
  const isPlain = value === 0 || (Math.abs(value) >= 1e-4 && Math.abs(value) < 1e15) || !Number.isFinite(value);
  return isPlain ? value.toLocaleString("en", { maximumSignificantDigits: 6 }) : value.toExponential(5);
}

/**
 * The last two columns are the variant's job and its result hash.
 * @type {(results: SweepTable, row: string[], column: number) => Child}
 */
function cellOf({ header, parameters }, row, column) {
  const cell = row[column];
  if (column === 0) return link(`#job=${row[header.length - 2]}`, cell);
  if (column <= parameters) return foreign(cell);
  if (column === parameters + 1) return badge(cell);
  const shown = element("span", cell && (Number.isNaN(numberIn(cell)) ? cell : brief(isWhole(cell) ? BigInt(cell) : numberIn(cell))));
  shown.title = cell;
  return shown;
}

/** @type {(results: SweepTable, pair: string[][], address: URLSearchParams) => HTMLElement} */
function sideBySide(results, [first, second], address) {
  const rows = results.header.slice(1, -2).map((name, i) => {
    const column = i + 1;
    const change = minus(second[column], first[column]);
    const isKnown = column > results.parameters && !Number.isNaN(change);
    const share = (100 * Number(change)) / Math.abs(numberIn(first[column]));
    const sign = change > 0 ? "+" : "";
    return [
      foreign(name), cellOf(results, first, column), cellOf(results, second, column),
      isKnown && sign + brief(change), isKnown && Number.isFinite(share) && `${sign}${brief(Number(share.toPrecision(3)))}%`,
    ];
  });
  const captions = ["", ...[first, second].map((row) => element("span", "Variant ", cellOf(results, row, 0))), "Difference", "In per cent"];
  return card("Side by side", element("div.results.pair", table(["", " ", " ", " ", " "], rows, captions)),
    element("nav", link(amended(address, { compare: "" }), "Close", "a.button")));
}

/** @type {(results: SweepTable, address: URLSearchParams) => string[][]} */
function chosenRows({ header, rows, parameters }, address) {
  const wanted = (address.get("only") ?? "").toLowerCase().split(/\s+/).filter(Boolean);
  /** @type {(row: string[], word: string) => boolean} */
  const has = (row, word) => row.slice(0, parameters + 2).some((cell, i) => [cell, `${header[i]}=${cell}`].some((text) => text.toLowerCase() === word));
  const kept = rows.filter((row) => wanted.every((word) => has(row, word)));
  const column = header.indexOf(address.get("sort") ?? "");
  return column < 0 ? kept : sorted(kept, column, address.has("down") ? -1 : 1);
}

/** @type {(job: Job, results: SweepTable, picked: string[], address: URLSearchParams) => HTMLElement} */
function resultsCard(job, results, picked, address) {
  const rows = chosenRows(results, address);
  const from = Math.max(0, Math.min(Number(address.get("from")) || 0, rows.length - 1));
  const shown = rows.slice(from, from + rowsOnAPage);
  const names = results.header.slice(0, -2);
  const captions = names.map((name) => {
    const [isKey, down] = [address.get("sort") === name, address.has("down")];
    return link(amended(address, { sort: name, down: isKey && !down ? "yes" : "", from: "" }), element("span", foreign(name), isKey && (down ? " ↓" : " ↑")));
  });
  /** @type {(variant: string) => HTMLElement} */
  const pick = (variant) => {
    const isPicked = picked.includes(variant); // the first stays, as what others are compared with
    const next = isPicked ? picked.filter((other) => other !== variant) : [...picked.slice(0, 1), variant];
    return link(amended(address, { compare: next.join(",") }), "compare", isPicked ? "a.chip.chosen" : "a.chip");
  };
  /** @type {(caption: string, start: number) => HTMLElement} */
  const turn = (caption, start) => link(amended(address, { from: start > 0 ? String(start) : "" }), caption, "a.button");
  return card("Results",
    element("div.controls",
      form({ action: "filter" }, ["Filter"], input("search", "Such as height=2", address.get("only") ?? "")),
      link(`${prefix()}/jobs/${job.job}/table?format=csv`, "Download as CSV", "a.button")),
    element("div.results", table(["", ...names.map((_, column) => (column > results.parameters + 1 ? " " : ""))],
      shown.map((row) => [pick(row[0]), ...names.map((_, column) => cellOf(results, row, column))]), ["", ...captions])),
    element("nav",
      from > 0 && turn("Previous", from - rowsOnAPage), from + rowsOnAPage < rows.length && turn("Next", from + rowsOnAPage),
      element("small", [
        rows.length === 0 ? "No variant matches." : `Variants ${count(from + 1)} to ${count(from + shown.length)} of ${count(rows.length)}.`,
        rows.some((row) => ["running", "paused"].includes(row[results.parameters + 1])) && "An unfinished variant's values are provisional, and cover only the shards beside them.",
        results.left_out && `The CSV has ${count(results.left_out)} more columns.`,
        picked.length === 1 && `Choose another variant to compare with ${picked[0]}.`,
      ].filter(Boolean).join(" "))));
}

/** @type {(job: Job, analyst: string, address: URLSearchParams) => Promise<{cards: Child[], listsVariants: boolean}>} */
export async function sweepCards(job, analyst, address) {
  const { table: results, failure } = await tableOf(job, analyst);
  if (!results) {
    return { cards: [element("p.notice.warning", failure ? `The table cannot be shown: ${failure}` : "The table is on its way.")], listsVariants: !failure };
  }
  const pair = (address.get("compare") ?? "").split(",", 2).flatMap((variant) => results.rows.filter((row) => row[0] === variant));
  return { cards: [pair.length === 2 && sideBySide(results, pair, address), resultsCard(job, results, pair.map((row) => row[0]), address)], listsVariants: true };
}
