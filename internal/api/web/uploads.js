// The list of uploads. Each is stored before it is sent, and is sent until it has a result.
import { ApiError } from "./api.js";
import { renderCard } from "./card.js";
import { getElement, showText } from "./dom.js";
import { deleteUpload, loadUploads, storeUpload } from "./storage.js";
import { advanceUpload, getSheet } from "./transfer.js";

/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {object} Upload
 * @property {string} key sorts by age
 * @property {string} name of the file; empty for a job that was only looked up
 * @property {string} program a built-in one, or empty with a module
 * @property {string} id empty if the node derives it
 * @property {Record<string, string>} answers parameters of POST /v1/sheets
 * @property {ArrayBuffer} [module]
 * @property {ArrayBuffer} [content]
 * @property {Sheet} [result]
 * @property {string} [problem] why the last request failed */

const MAX_FINISHED_COUNT = 50;
const MAX_CONCURRENT_UPLOADS = 3;
const MAX_REFRESHED_COUNT = 6;
const MAX_RETRY_DELAY_MS = 8000;
// An expired token is replaced by signing in again.
const RETRIED_STATUS_CODES = [0, 401, 429, 503];
const FINAL_STATES = ["counted", "committed", "replaced", "withdrawn"];
const SHEET_STATES = ["counted", "replaced", "withdrawn", "rejected", "undecided"];

/** @type {Map<Upload, HTMLElement>} */
const cards = new Map();
/** @type {Set<Upload>} uploads that a reload would forget */
const unstored = new Set();
const lanes = Array.from({ length: MAX_CONCURRENT_UPLOADS }, () => Promise.resolve());
let requestCount = 0;
let uploadCount = 0;
/** @type {WeakMap<Upload, number>} */
const refreshTimes = new WeakMap();

/** @param {Upload} upload @returns {boolean} */
const hasResult = ({ result }) => result !== undefined && !["pending", "queued"].includes(result.state);

/** @param {Upload} upload @returns {boolean} */
const isFinished = ({ result }) => FINAL_STATES.includes(result?.state ?? "");

/** @param {Upload} upload @returns {void} */
function showUpload(upload) {
  if (!cards.has(upload)) {
    cards.set(upload, document.createElement("section"));
    getElement("uploads").prepend(/** @type {HTMLElement} */ (cards.get(upload)));
  }
  renderCard(/** @type {HTMLElement} */ (cards.get(upload)), upload, { resend, decide, addUpload, removeUpload });
}

/** @param {Upload} upload @returns {Promise<void>} */
async function saveUpload(upload) {
  try {
    if (upload.name) await storeUpload(isFinished(upload) ? { ...upload, content: undefined, module: undefined } : upload);
    unstored.delete(upload);
  } catch (error) {
    showText("storage-error", `This browser cannot keep the list of uploads (${error}). Leave the page open until each has a result.`);
  }
  if (hasResult(upload)) unstored.delete(upload);
  showUpload(upload);
}

/** @param {Upload} upload @returns {void} */
function removeUpload(upload) {
  cards.get(upload)?.remove();
  cards.delete(upload);
  deleteUpload(upload).catch(console.error);
}

/** @template T @param {() => Promise<T>} request @returns {Promise<T>} */
function scheduleRequest(request) {
  const index = requestCount++ % lanes.length;
  const response = lanes[index].then(request);
  lanes[index] = response.then(() => {}, () => {});
  return response;
}

/** @param {Upload} upload @returns {Promise<void>} */
async function driveUpload(upload) {
  for (let delay = 500; !hasResult(upload); delay = Math.min(2 * delay, MAX_RETRY_DELAY_MS)) {
    const previousState = upload.result?.state;
    try {
      Object.assign(upload, { result: await scheduleRequest(() => advanceUpload(upload)), problem: "" });
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      if (error instanceof ApiError && RETRIED_STATUS_CODES.includes(error.status)) upload.problem = `${message}; trying again`;
      else Object.assign(upload, { result: { id: upload.id, state: "refused", reason: message }, problem: "" });
    }
    if (upload.result?.state === previousState) showUpload(upload);
    else await saveUpload(upload);
    if (!hasResult(upload)) await new Promise((resolve) => setTimeout(resolve, delay));
  }
  if (upload.answers.replaces) await refreshSheets();
}

/** @param {Upload} upload @returns {Promise<void>} */
async function refreshSheet(upload) {
  const result = /** @type {Sheet} */ (upload.result);
  refreshTimes.set(upload, performance.now());
  /** @type {Sheet} */
  const latest = await getSheet(result.id).catch((error) => (
    error.status === 404 ? { id: result.id, state: "refused", reason: "the mesh no longer has this sheet; send it again" } : result));
  if (latest.state === result.state) latest.repeated = result.repeated;
  if (upload.result !== result || !cards.has(upload) || JSON.stringify(latest) === JSON.stringify(result)) return;
  upload.result = latest;
  await saveUpload(upload);
}

/** Rereads the sheets that were read longest ago, because a decision on any device can change them. @returns {Promise<void>} */
export async function refreshSheets() {
  // The state of a job with its own ID takes a listing, so it is read only once.
  const sheets = [...cards.keys()].filter((upload) => (
    SHEET_STATES.includes(upload.result?.state ?? "") && upload.result?.question !== "unknown_day" && (upload.result?.sent_at || !refreshTimes.has(upload))));
  sheets.reverse().sort((left, right) => (refreshTimes.get(left) ?? 0) - (refreshTimes.get(right) ?? 0));
  await Promise.all(sheets.slice(0, MAX_REFRESHED_COUNT).map(refreshSheet));
}

/** @param {Upload} upload @param {Record<string, string>} answers @returns {Promise<void>} */
async function resend(upload, answers) {
  Object.assign(upload, { result: undefined, problem: "", answers: { ...upload.answers, ...answers } });
  await saveUpload(upload);
  await driveUpload(upload);
}

/** @param {Upload} upload @param {() => Promise<Sheet>} request @returns {Promise<void>} */
async function decide(upload, request) {
  try {
    Object.assign(upload, { result: await request(), problem: "" });
  } catch (error) {
    upload.problem = /** @type {Error} */ (error).message;
  }
  await saveUpload(upload);
  await refreshSheets();
}

/** @param {Partial<Upload>} fields @param {File} [file] @param {File} [moduleFile] @returns {Promise<void>} */
export async function addUpload(fields, file, moduleFile) {
  const key = `${Date.now()}-${String(uploadCount++).padStart(6, "0")}`.padStart(24, "0");
  /** @type {Upload} */
  const upload = { key, name: file?.name ?? "", program: "", id: "", answers: {}, ...fields };
  unstored.add(upload);
  showUpload(upload);
  requestAnimationFrame(() => {
    if (!cards.get(upload)?.previousSibling) cards.get(upload)?.scrollIntoView({ block: "nearest" });
  });
  try {
    const size = (file?.size ?? 0) + (moduleFile?.size ?? 0);
    if (size > 8 * 2 ** 20) throw new Error(`the upload has ${size.toLocaleString()} bytes; program plus input is limited to 8 MiB`);
    [upload.content, upload.module] = await Promise.all([file?.arrayBuffer(), moduleFile?.arrayBuffer()]);
  } catch (error) {
    upload.result = { id: "", state: "refused", reason: /** @type {Error} */ (error).message };
  }
  await saveUpload(upload);
  await driveUpload(upload);
}

/** Lists the stored uploads, and continues those without a result. @returns {Promise<void>} */
export async function restoreUploads() {
  window.addEventListener("beforeunload", (event) => {
    if (unstored.size > 0) event.preventDefault();
  });
  const uploads = await loadUploads().catch(() => []);
  const expired = new Set(uploads.filter(isFinished).slice(0, -MAX_FINISHED_COUNT));
  for (const upload of uploads) {
    if (expired.has(upload)) removeUpload(upload);
    else showUpload(upload);
  }
  await Promise.all(uploads.filter((upload) => !hasResult(upload)).map(driveUpload));
}
