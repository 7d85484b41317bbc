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
 * Isolates someone else's text, so that its direction cannot reorder ours.
 * @param {string | undefined} text
 * @returns {Child}
 */
export const foreign = (text) => text && element("bdi", text);

/**
 * @param {string[]} headings one that ends in a space is aligned right, with its column
 * @param {Child[][]} rows
 * @returns {HTMLElement}
 */
export function table(headings, rows) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const row = (tag, cells) =>
    element("tr", ...cells.map((cell, i) => element(headings[i].endsWith(" ") ? `${tag}.number` : tag, cell)));
  const body = element("tbody", ...rows.map((cells) => row("td", cells)));
  return element("div.scroll", element("table", element("thead", row("th", headings)), body));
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
 * @param {string} label
 * @param {string} figure
 * @param {...Child} notes
 * @returns {HTMLElement}
 */
export const tile = (label, figure, ...notes) =>
  element("div.card.tile", element("h2", label), element("strong", figure), ...notes);

/** @type {(n: number) => string} */
export const count = (n) => n.toLocaleString("en");

/**
 * Rounds down, so that 100% means all.
 * @type {(part: number, whole: number) => string}
 */
export const percent = (part, whole) => `${Math.floor((100 * part) / Math.max(whole, 1))}%`;

/** @type {(time: string) => string} */
export const when = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });

/** @type {(seconds: number) => string} */
export function duration(seconds) {
  if (seconds < 100) return `${Math.ceil(seconds)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
