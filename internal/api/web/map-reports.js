// This browser's reports of closures. Each is stored before it is sent, and is sent until the mesh has it.
import { generateId, requestJson } from "./api.js";
import { createButton, createElement, getElement } from "./dom.js";
import { rewordMapError } from "./trip.js";

/** @typedef {{id: string, state: string, note?: string, bbox: number[], blocked_roads?: string[], origin?: import("./api.js").JobOrigin}} Closure */
/** state is "unsent", "refused", or that of the Closure with the ID id.
 * @typedef {{requestId: string, title: string, position: string, radius: string, note: string, state: string, id?: string, reason?: string}} Report */

const STORAGE_KEY = "ceres-reports";
// After this, or after one of QUEUED_STATUS_CODES, the node's outbox takes over.
const SEND_TIMEOUT_MS = 6000;
const QUEUED_STATUS_CODES = [0, 429, 503];
const REFUSED_STATUS_CODES = [400, 403, 413];
/** @type {Record<string, [string, string]>} the text and the class by state */
const STATES = {
  unsent: ["Not sent yet. It is sent while this page is open", "warning"],
  queued: ["Queued on this node, and not saved. Routes avoid it once the node reaches the mesh", "warning"],
  active: ["Saved. Every route avoids it from now on", "ok"],
  reopened: ["Saved, and reopened since", ""],
  refused: ["Not saved", "error"],
};

/** @type {Report[]} */
let reports = [];
/** @type {Set<string>} the request IDs in flight */
const sendingIds = new Set();
/** @type {(waiting: Report[]) => void} */
let onChange = () => {};

/** @param {Report} report @returns {boolean} */
const isWaiting = ({ state }) => state === "unsent" || state === "queued";

/** @returns {Report[]} those of all tabs */
const loadReports = () => JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "[]");

/** A saved report is shown until the page is closed, and any other until it is dismissed.
 * @param {Report} report @param {Partial<Report>} [change] nothing removes the report @returns {void} */
function updateReport(report, change) {
  Object.assign(report, change);
  if (!change) reports = reports.filter((other) => other !== report);
  const isKept = change && (isWaiting(report) || report.state === "refused");
  try {
    localStorage.setItem(STORAGE_KEY, JSON.stringify([...loadReports().filter(({ requestId }) => requestId !== report.requestId), ...(isKept ? [report] : [])]));
  } catch (error) {
    console.error(error); // "unsent" asks to keep the page open.
  }
  renderReports();
}

/** @returns {void} */
function renderReports() {
  getElement("own-reports").replaceChildren(...reports.map((report) => {
    const [text, className] = STATES[report.state];
    const notice = createElement("p", `${report.title}: ${text}${report.reason ? `: ${report.reason}` : ""}.`, `notice ${className}`);
    if (!isWaiting(report)) notice.append(createButton("Hide", () => updateReport(report)));
    return notice;
  }));
  onChange(reports.filter(isWaiting));
}

/** @param {Report} report @param {boolean} isQueued @returns {Promise<Closure>} */
function postReport({ requestId, position, radius, note }, isQueued) {
  const query = new URLSearchParams({ request_id: requestId, position, radius, note, queue: String(isQueued) });
  return requestJson(`/v1/closures?${query}`, { method: "POST", signal: AbortSignal.timeout(SEND_TIMEOUT_MS) });
}

/** All attempts have one request ID, so they are one report.
 * @param {Report} report @returns {Promise<void>} */
async function sendReport(report) {
  if (sendingIds.has(report.requestId)) return;
  sendingIds.add(report.requestId);
  try {
    const { id, state } = await postReport(report, false).catch((error) => (QUEUED_STATUS_CODES.includes(error.status) ? postReport(report, true) : Promise.reject(error)));
    updateReport(report, { id, state });
  } catch (error) {
    const { status, message } = /** @type {import("./api.js").ApiError} */ (error);
    if (REFUSED_STATUS_CODES.includes(status)) updateReport(report, { state: "refused", reason: rewordMapError(message) });
  }
  sendingIds.delete(report.requestId);
}

/** @returns {Promise<void>} */
export async function sendReports() {
  await Promise.all(reports.filter(({ state }) => state === "unsent").map(sendReport));
}

/** @param {Pick<Report, "title" | "position" | "radius" | "note">} fields @returns {void} */
export function addReport(fields) {
  const report = { ...fields, requestId: generateId(), state: "unsent" };
  reports = [report, ...reports.filter(({ state }) => state !== "active")];
  updateReport(report, {});
  sendReport(report);
}

/** Repeats a queued report that the node's outbox no longer has, which shows whether the mesh has it.
 * @param {Closure[]} closures the active ones and those in the outbox @returns {void} */
export function checkQueuedReports(closures) {
  for (const report of reports.filter(({ state }) => state === "queued")) {
    const listed = closures.find(({ id }) => id === report.id);
    if (!listed) sendReport(report);
    else if (listed.state !== report.state) updateReport(report, { state: listed.state });
  }
}

/** @param {(waiting: Report[]) => void} handleChange gets the reports that the mesh lacks @returns {void} */
export function initializeReports(handleChange) {
  [reports, onChange] = [loadReports(), handleChange];
  renderReports();
}
