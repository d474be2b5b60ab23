// DOM helpers. Text enters the page only through textContent, so it is never parsed as HTML.

const DOUBLE_TAP_MS = 700;
const DOUBLE_TAP_PIXELS = 30;

/** @type {MouseEvent | undefined} */
let lastTap;

/** @param {string} id @returns {HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id @returns {HTMLInputElement} */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @param {string} tag @param {string} text @param {string} [className] @returns {HTMLElement} */
export function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/** Shows text in element, and hides element if text is empty.
 * @param {HTMLElement} element @param {string} text @param {string} [className] @returns {void} */
export function setText(element, text, className = element.className) {
  if (element.textContent !== text) element.textContent = text; // keeps live regions from repeating themselves
  Object.assign(element, { hidden: text === "", className });
}

/** @param {string} id @param {string} text @param {string} [className] @returns {void} */
export const showText = (id, text, className) => setText(getElement(id), text, className);

/** @param {string} id @param {() => void} handle @returns {void} */
export function handleSubmit(id, handle) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handle();
  });
}

/** @param {string} label @param {() => void} handle @returns {HTMLElement} */
export function createButton(label, handle) {
  const button = createElement("button", label);
  button.addEventListener("click", (event) => {
    // The second tap of a double tap would hit whichever button has replaced the first.
    const isSecondTap = event.detail > 0 && lastTap !== undefined && event.timeStamp - lastTap.timeStamp < DOUBLE_TAP_MS &&
      Math.hypot(event.screenX - lastTap.screenX, event.screenY - lastTap.screenY) < DOUBLE_TAP_PIXELS;
    lastTap = event;
    if (!isSecondTap) handle();
  });
  return button;
}

/** A form's button moves the page, so the second tap of a double tap on it would hit something else.
 * @returns {void} */
export function ignoreSecondTaps() {
  let isAfterSubmit = false;
  document.addEventListener("click", (event) => {
    if (event.detail <= 1) isAfterSubmit = event.target instanceof Element && event.target.matches("form .primary");
    else if (isAfterSubmit) {
      event.preventDefault();
      event.stopPropagation();
    }
    // The second tap of a slow double tap also has detail 1, so createButton compares its time and position.
    if (isAfterSubmit) lastTap = event;
  }, true);
}

/** @param {string} tag @param {string} className @param {HTMLElement[]} children @returns {HTMLElement} */
export function createContainer(tag, className, children) {
  const container = createElement(tag, "", className);
  container.append(...children);
  return container;
}

/** @param {string[]} header @param {string[][]} rows @returns {HTMLElement} */
export function createTable(header, rows) {
  return createContainer("table", "", [header, ...rows].map((row) => createContainer("tr", "", row.map((cell) => createElement(row === header ? "th" : "td", cell)))));
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {string} [text] @returns {SVGElement} */
export function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.textContent = text;
  return element;
}
