// Elements and formats. Strings only ever become text nodes.

/** @typedef {Node | string | false | 0 | undefined} Child */

/**
 * Makes an element, leaving out children that are empty.
 * @param {string} spec a tag, then any classes, joined by dots
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function element(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const made = document.createElement(tag);
  if (classes.length > 0) made.className = classes.join(" ");
  for (const child of children) if (child) made.append(child);
  return made;
}

/**
 * @param {string} href
 * @param {Child} content
 * @param {string} [spec]
 * @returns {HTMLElement}
 */
export function link(href, content, spec = "a") {
  const made = element(spec, content);
  made.setAttribute("href", href);
  return made;
}

/**
 * Returns an address with some terms changed, and without those that are empty.
 * @type {(address: URLSearchParams, changes: Record<string, string>) => string}
 */
export const amended = (address, changes) =>
  `#${new URLSearchParams(Object.entries({ ...Object.fromEntries(address), ...changes }).filter(([, value]) => value))}`;

/**
 * @param {"text" | "search"} type
 * @param {string} label
 * @param {string} [value]
 * @returns {HTMLElement}
 */
export function input(type, label, value = "") {
  const made = element("input");
  Object.entries({ type, value, name: "value", placeholder: label, "aria-label": label }).forEach(([name, text]) => made.setAttribute(name, text));
  return made;
}

/**
 * A form has no listener of its own, since a refresh keeps the element that it finds. It says all that it
 * will do, so it acts on what the screen shows, and a refresh replaces it when that changes.
 * @param {{action: string, job?: string, noun?: string, name?: string, value?: string}} deed
 * @param {Child[]} caption its button's
 * @param {Child} [field]
 * @returns {HTMLElement}
 */
export function form(deed, caption, field) {
  const made = element("form.control", field, element("button", ...caption));
  Object.assign(made.dataset, deed);
  return made;
}

/**
 * Isolates someone else's text, so that its direction cannot reorder ours.
 * @param {string | undefined} text
 * @returns {Child}
 */
export const foreign = (text) => text && element("bdi", text);

/**
 * @param {string[]} headings one that ends in a space is aligned right, with its column
 * @param {Child[][]} rows
 * @param {Child[]} [captions] to show in place of the headings
 * @returns {HTMLElement}
 */
export function table(headings, rows, captions = headings) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const row = (tag, cells) =>
    element("tr", ...cells.map((cell, i) => element(headings[i].endsWith(" ") ? `${tag}.number` : tag, cell)));
  const body = element("tbody", ...rows.map((cells) => row("td", cells)));
  return element("div.scroll", element("table", element("thead", row("th", captions)), body));
}

/**
 * @param {string} title
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export const card = (title, ...children) => element("section.card", element("h2", title), ...children);

/**
 * @param {string} word a state, standing or severity
 * @returns {HTMLElement}
 */
export const badge = (word) => element(`span.badge.${word}`, word);

/**
 * A bar made of parts of a whole.
 * @param {[string, number][]} parts each a class and an amount
 * @param {number} whole
 * @returns {HTMLElement}
 */
export function bar(parts, whole) {
  return element("div.bar", ...parts.map(([kind, amount]) => {
    const part = element(`span.${kind}`);
    part.style.width = `${(100 * amount) / Math.max(whole, 1)}%`;
    return amount > 0 && part;
  }));
}

/**
 * Draws a column from each low to its high, on a scale that includes zero.
 * @type {(low: number[], high: number[]) => HTMLElement}
 */
export function chart(low, high) {
  // Halves, since the range of two finite values can overflow.
  const top = Math.max(0, ...high) / 2;
  const span = top - Math.min(0, ...low) / 2 || 1;
  return element("div.chart", ...high.map((value, i) => {
    const column = element("span");
    column.style.top = `${100 * ((top - Math.max(value, 0) / 2) / span)}%`;
    column.style.height = `${100 * ((Math.max(value, 0) / 2 - Math.min(low[i], 0) / 2) / span)}%`;
    return column;
  }));
}

/**
 * @param {string} label
 * @param {string} figure
 * @param {...Child} notes
 * @returns {HTMLElement}
 */
export const tile = (label, figure, ...notes) =>
  element("div.card.tile", element("h2", label), element("strong", figure), ...notes);

/** @type {(n: number) => string} */
export const count = (n) => n.toLocaleString("en");

/** @type {(n: number) => string} */
export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 4);
  return `${(n / 1024 ** power).toFixed(Math.min(power, 1))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/**
 * Rounds down, so that 100% means all.
 * @type {(part: number, whole: number) => string}
 */
export const percent = (part, whole) => `${Math.floor((100 * part) / Math.max(whole, 1) + 1e-9)}%`; // a float holds 0.29 a little too low

/** @type {(time: string) => string} */
export const when = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });

/** @type {(seconds: number) => string} */
export function duration(seconds) {
  if (seconds < 100) return `${Math.ceil(seconds)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
