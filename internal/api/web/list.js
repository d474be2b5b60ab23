// The visible part of the list of uploads, and the progress of the whole.
import { renderCard, showCardState } from "./card.js";
import { getElement, getInput, showText } from "./dom.js";
import { matchesQuery } from "./sum.js";

/** @typedef {import("./uploads.js").Upload} Upload */

const PAGE_SIZE = 20;
const FINAL_STATES = ["counted", "committed", "replaced", "withdrawn", "duplicate"];

/** @type {Map<Upload, HTMLElement>} */
export const shownCards = new Map();
let shownCount = PAGE_SIZE;

/** @param {Upload} upload @returns {boolean} */
export const hasResult = ({ result }) => result !== undefined && !["pending", "queued"].includes(result.state);

/** @param {Upload} upload @returns {boolean} */
export const isFinished = ({ result }) => FINAL_STATES.includes(result?.state ?? "");

/** @param {Upload} upload @returns {boolean} */
export const needsAttention = (upload) => hasResult(upload) && !isFinished(upload);

/** @param {Upload[]} batch @returns {void} */
export function showProgress(batch) {
  const finishedCount = batch.filter(isFinished).length;
  const sentCount = batch.reduce((count, { result, sentFraction = 0 }) => count + (result ? 1 : sentFraction), 0);
  const counts = Object.entries({
    "to send; keep this page open": batch.filter(({ result }) => !result).length,
    "queued on the node": batch.filter(({ result }) => result?.state === "queued").length,
    "saved and waiting": batch.filter(({ result }) => result?.state === "pending").length,
    "to check": batch.filter(needsAttention).length,
  }).filter(([, count]) => count > 0).map(([label, count]) => `${count} ${label}`);
  getElement("progress").hidden = batch.length < 2;
  // Sending a file is one half of its part of the bar, and its result the other.
  Object.assign(getElement("progress-bar"), { max: Math.max(1, 2 * batch.length), value: sentCount + batch.filter(hasResult).length });
  showText("progress-text", [`${finishedCount} of ${batch.length} done`, ...counts].join(" · "));
}

/** @param {Upload[]} uploads newest first @param {import("./card.js").Actions} actions @returns {void} */
export function showList(uploads, actions) {
  const [query, isFiltered] = [getInput("list-filter").value, getInput("attention").checked];
  const matches = uploads.filter((upload) => (
    (!isFiltered || needsAttention(upload)) && matchesQuery([upload.name, upload.id, upload.result?.name, upload.result?.id, ...(upload.result?.sites ?? [])], query)));
  const shown = new Set(matches.slice(0, shownCount));
  for (const [upload, card] of shownCards) {
    if (shown.has(upload)) continue;
    card.remove();
    shownCards.delete(upload);
  }
  const list = getElement("uploads");
  [...shown].forEach((upload, index) => {
    const card = shownCards.get(upload) ?? list.insertBefore(document.createElement("section"), list.children[index] ?? null);
    shownCards.set(upload, card);
    renderCard(card, upload, actions);
  });
  getElement("list-controls").hidden = uploads.length < 2 && !query && !isFiltered;
  showText("list-count", `Your files: ${uploads.length.toLocaleString()}`);
  showText("attention-count", `Only those to check: ${uploads.filter(needsAttention).length}`);
  showText("more-uploads", matches.length > shown.size ? `Show more (${(matches.length - shown.size).toLocaleString()})` : "");
}

/** @returns {void} */
export const showCardStates = () => shownCards.forEach(showCardState);

/** Lets a new upload be seen.
 * @returns {void} */
export function clearFilter() {
  getInput("list-filter").value = "";
  getInput("attention").checked = false;
}

/** @param {() => void} render @returns {void} */
export function initializeList(render) {
  getElement("list-controls").addEventListener("input", render);
  getElement("more-uploads").addEventListener("click", () => {
    shownCount += PAGE_SIZE;
    render();
  });
}
