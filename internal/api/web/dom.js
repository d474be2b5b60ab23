// DOM helpers. Text enters the page only through textContent, so it is never parsed as HTML.

/** @param {string} id @returns {HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id @returns {HTMLInputElement} */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @param {string} tag @param {string} text @param {string} [className] @returns {HTMLElement} */
export function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/** Shows text in an element, and hides the element if text is empty.
 * @param {string} id @param {string} text @param {string} [className] @returns {void} */
export function showText(id, text, className = getElement(id).className) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text; // keeps live regions from repeating themselves
  Object.assign(element, { hidden: text === "", className });
}

/** @param {string} id @param {() => void} handle @returns {void} */
export function handleSubmit(id, handle) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handle();
  });
}
