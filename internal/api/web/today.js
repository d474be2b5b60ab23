// The day of a sheet. The node chooses it, because phones differ in their time zones and clocks.
import { requestJson } from "./api.js";
import { getElement } from "./dom.js";
import { isRecent } from "./freshness.js";

const REQUEST_TIMEOUT_MS = 5000;

/** @type {{day: string, doubt?: string, remaining_ms?: number, readTime: number} | undefined} */
let today;

/** @returns {string} why the page cannot name the current day, or "" */
function getDoubt() {
  if (!today) return "the node has not told this page its day";
  return today.doubt ?? (isRecent(today.readTime, today.remaining_ms ?? 0) ? "" : `${today.day} has ended, and the node has not answered since`);
}

/** @returns {void} */
export function showToday() {
  const doubt = getDoubt();
  getElement("today").textContent = doubt ? `Choose the day under More options: ${doubt}.` : `Sheets count in the sum of ${today?.day}.`;
}

/** @returns {Promise<void>} */
export async function loadToday() {
  const readTime = Date.now();
  await requestJson("/v1/today", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).then((response) => (today = { ...response, readTime }), console.error);
  showToday();
}

/** @returns {Promise<void>} */
export async function refreshToday() {
  if (getDoubt()) await loadToday();
}

/** @returns {{submittedOn?: string, dayDoubt?: string}} the fields of an upload that is submitted now */
export function getSubmissionDay() {
  const submitTime = new Date().toLocaleString();
  const doubt = getDoubt();
  return doubt ? { dayDoubt: `its day was unknown at Submit, ${submitTime} on this phone (${doubt})` } : { submittedOn: today?.day };
}
