// The list of uploads. Each is stored before it is sent, and is sent until it has a result.
import { ApiError, formatIdQuery, generateId } from "./api.js";
import { getElement, showText } from "./dom.js";
import { isRecent, makePause, PROBLEM_LIFETIME_MS } from "./freshness.js";
import { createLimiter } from "./limiter.js";
import { checkSize } from "./limits.js";
import { clearFilter, hasResult, initializeList, isFinished, needsAttention, showList, shownCards, showProgress } from "./list.js";
import { createPreview, showPhotos } from "./photos.js";
import { loadNames, recordNames } from "./sheet.js";
import { deleteUpload, loadUpload, loadUploads, storeUpload } from "./storage.js";
import { advanceUpload, callNode, getSheet, PHOTO_PROGRAM, ROUTE_PROGRAM, SHEET_PROGRAM } from "./transfer.js";

/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {object} Upload
 * @property {string} key sorts by age
 * @property {string} name of the file; empty for a job that was only looked up
 * @property {string} program a built-in or published one, or empty with a module
 * @property {string} id empty if the node derives it
 * @property {Record<string, string>} answers parameters of POST /v1/sheets
 * @property {string} [token] makes all requests for a sheet one event; earlier releases stored none
 * @property {string} [submittedOn] the node's day at Submit
 * @property {string} [dayDoubt] why a sheet lacks submittedOn
 * @property {boolean} [isDelayed] its next request is not the first since a person asked for it
 * @property {boolean} [mayBeQueued] the node's outbox may have received it
 * @property {string[][]} [parameters] "arg" and "shared" of POST /v1/jobs
 * @property {number} [sharedSize] of its shared inputs
 * @property {Blob} [module]
 * @property {Blob} [content] kept until the upload has a result that is not resendable, and for the drawing of a route
 * @property {import("./photos.js").Photo} [photo]
 * @property {import("./entry.js").Entry} [entry] the rows of a sheet that was typed
 * @property {Sheet} [result]
 * @property {number} [readTime] of result; absent if the last read failed
 * @property {number} [sentFraction] of content, while it is being sent
 * @property {string} [problem] why the last request failed */

const MAX_FINISHED_COUNT = 10_000;
const TOKEN_LENGTH = 12;
const MAX_REFRESHED_COUNT = 6;
const MAX_RETRY_DELAY_MS = 8000;
// An expired token is replaced by signing in again. A proxy answers 502 or 504 if its node does not.
const RETRIED_STATUS_CODES = [0, 401, 429, 502, 503, 504];
const SHEET_STATES = ["counted", "replaced", "withdrawn", "rejected", "undecided"];

/** @type {Set<Upload>} oldest first */
const uploads = new Set();
/** @type {Upload[]} those that were added since all had a result */
let batch = [];
/** @type {Set<Upload>} uploads that a reload would forget */
const unstored = new Set();
// A browser opens six connections to a host. Reads have their own limit, so that they neither delay nor wait for a batch.
const [scheduleSend, scheduleRead] = [createLimiter(3), createLimiter(2)];
let uploadCount = 0;
let isRenderScheduled = false;
/** @type {Upload | undefined} */
let scrollTarget;
/** @type {WeakMap<Upload, number>} */
const refreshTimes = new WeakMap();
/** @type {WeakMap<Upload, number>} when a decision has failed */
const problemTimes = new WeakMap();
let listingPause = { startTime: 0, duration: 0 };

/** Renders at most once per frame.
 * @returns {void} */
export function renderUploads() {
  if (isRenderScheduled) return;
  isRenderScheduled = true;
  requestAnimationFrame(() => {
    isRenderScheduled = false;
    recordNames([...uploads].flatMap(({ result }) => (result?.sent_at ? [result] : [])));
    showProgress(batch.filter((upload) => uploads.has(upload)));
    showList([...uploads].reverse(), { resend, decide, addUpload, removeUpload });
    if (scrollTarget) shownCards.get(scrollTarget)?.scrollIntoView({ block: "nearest" });
    scrollTarget = undefined;
    if (getElement("photos").hidden) return;
    const photosById = new Map([...uploads].flatMap(({ result, photo }) => (photo ? [[result?.id, photo]] : [])));
    showPhotos([...photosById.values()], [...uploads].filter(({ program, photo }) => program === PHOTO_PROGRAM && !photo).length);
  });
}

/** @param {Upload} upload @returns {Promise<void>} */
async function saveUpload(upload) {
  const isResendable = upload.result?.question === "unknown_day" || upload.result?.isResendable
    || upload.result?.repeated && upload.answers.add === "true";
  const isDrawn = upload.program === ROUTE_PROGRAM && upload.result?.state !== "refused";
  if (hasResult(upload) && !isResendable && !isDrawn) upload.content = upload.module = undefined;
  try {
    if (upload.name) await storeUpload(upload);
    if (upload.name && !upload.result) {
      const { content, module } = await loadUpload(upload);
      Object.assign(upload, { content, module });
    }
    unstored.delete(upload);
  } catch (error) {
    showText("storage-error", `This browser cannot keep the list of uploads (${error}). Leave the page open until each has a result.`);
    // The stored copy may lack the result, and a later visit would send it again.
    if (upload.result && !isResendable) await deleteUpload(upload).catch(console.error);
  }
  if (hasResult(upload) && !isResendable) unstored.delete(upload);
  renderUploads();
}

/** @param {Upload} upload @returns {void} */
function removeUpload(upload) {
  uploads.delete(upload);
  deleteUpload(upload).catch(console.error);
  renderUploads();
}

/** @param {Upload} upload @param {Sheet} result @returns {Promise<Upload["photo"]>} */
async function readPhoto({ name, program, content }, { id, state }) {
  if (program !== PHOTO_PROGRAM || state !== "committed" || !content) return undefined;
  return { name, scores: await callNode("GET", `/v1/jobs//output${formatIdQuery(id)}`), preview: await createPreview(content) };
}

/** @param {HTMLElement | undefined} card @returns {boolean} */
function isPartlyVisible(card) {
  const { top = 0, bottom = 0 } = card?.getBoundingClientRect() ?? {};
  return bottom > 0 && top < innerHeight;
}

/** @param {Upload} upload @returns {Promise<void>} */
async function driveUpload(upload) {
  const showProgressOfFile = (/** @type {number} */ fraction) => {
    upload.sentFraction = fraction;
    renderUploads();
  };
  for (let delay = 100; !hasResult(upload); delay = Math.min(2 * delay, MAX_RETRY_DELAY_MS)) {
    const previousState = upload.result?.state;
    try {
      await (upload.content && !upload.result ? scheduleSend : scheduleRead)(async () => {
        const result = await advanceUpload(upload, showProgressOfFile).finally(() => delete upload.sentFraction);
        Object.assign(upload, { photo: await readPhoto(upload, result), result, readTime: Date.now(), problem: "" });
      });
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      const isResendable = previousState === "queued" || Boolean(upload.mayBeQueued && upload.isDelayed);
      if (error instanceof ApiError && RETRIED_STATUS_CODES.includes(error.status)) upload.problem = `${message}; trying again`;
      else Object.assign(upload, { result: { id: upload.id, state: "refused", reason: message, isResendable }, problem: "" });
    }
    upload.isDelayed = true;
    if (upload.result?.state === previousState) renderUploads();
    else await saveUpload(upload);
    // The card has grown, and its reason or question may be below the screen.
    if (needsAttention(upload) && batch.length === 1 && batch[0] === upload && isPartlyVisible(shownCards.get(upload))) {
      scrollTarget = upload;
      renderUploads();
    }
    if (!hasResult(upload)) await new Promise((resolve) => setTimeout(resolve, delay));
  }
  if (upload.answers.replaces) await refreshSheets(true);
}

/** @param {Upload} upload @returns {Promise<void>} */
async function refreshSheet(upload) {
  const result = /** @type {Sheet} */ (upload.result);
  refreshTimes.set(upload, performance.now());
  const readTime = Date.now();
  /** @type {Sheet} */
  const latest = await getSheet(result.id).catch((error) => (
    error.status === 404 ? { id: result.id, state: "refused", reason: "the mesh no longer has this sheet; send it again" } : result));
  if (upload.result !== result || !uploads.has(upload)) return;
  upload.readTime = latest === result ? undefined : readTime;
  loadNames(latest).finally(renderUploads);
  if (latest.state === result.state) latest.repeated = result.repeated;
  const hasOldProblem = latest !== result && upload.problem && !isRecent(problemTimes.get(upload), PROBLEM_LIFETIME_MS);
  if (hasOldProblem) upload.problem = "";
  else if (JSON.stringify(latest) === JSON.stringify(result)) return;
  upload.result = latest;
  await saveUpload(upload);
}

/** Rereads the shown and the unsettled sheets that were read longest ago, because a decision on any device can change them.
 * The node lists their days for that.
 * @param {boolean} [isUrgent] ignores the pause @returns {Promise<void>} */
export async function refreshSheets(isUrgent = false) {
  if (!isUrgent && isRecent(listingPause.startTime, listingPause.duration)) return;
  const sheets = [...uploads].filter((upload) => shownCards.has(upload) || needsAttention(upload)).filter((upload) => (
    SHEET_STATES.includes(upload.result?.state ?? "") && upload.result?.question !== "unknown_day"));
  sheets.reverse().sort((left, right) => (refreshTimes.get(left) ?? 0) - (refreshTimes.get(right) ?? 0)).splice(MAX_REFRESHED_COUNT);
  const startTime = Date.now();
  await Promise.all(sheets.map(refreshSheet));
  if (sheets.length > 0) listingPause = makePause(sheets.some(({ readTime }) => !readTime) ? Date.now() : startTime);
}

/** @param {Upload} upload @param {Record<string, string>} answers @returns {Promise<void>} */
async function resend(upload, answers) {
  if (answers.separate) upload.token = generateId().slice(0, TOKEN_LENGTH); // it is another event
  Object.assign(upload, { result: undefined, problem: "", isDelayed: false, mayBeQueued: false, answers: { ...upload.answers, ...answers } });
  await saveUpload(upload);
  await driveUpload(upload);
}

/** @param {Upload} upload @param {() => Promise<Sheet>} request @returns {Promise<void>} */
async function decide(upload, request) {
  try {
    Object.assign(upload, { result: await request(), readTime: Date.now(), problem: "" });
  } catch (error) {
    upload.problem = /** @type {Error} */ (error).message;
    problemTimes.set(upload, Date.now());
    refreshTimes.delete(upload);
  }
  await saveUpload(upload);
  await refreshSheets(true);
}

/** @param {Partial<Upload>} fields @param {Promise<Partial<Upload>>} [refreshedFields] override fields after the upload is stored and before it is sent
 * @returns {Promise<void>} */
export async function addUpload(fields, refreshedFields) {
  const key = `${Date.now()}-${String(uploadCount++).padStart(6, "0")}`.padStart(24, "0");
  /** @type {Upload} */
  const upload = { key, name: "", program: "", id: "", answers: {}, token: generateId().slice(0, TOKEN_LENGTH), ...fields };
  if (batch.every(hasResult)) batch = [];
  if (upload.content) batch.push(upload);
  uploads.add(upload);
  unstored.add(upload);
  scrollTarget = upload;
  clearFilter();
  renderUploads();
  try {
    checkSize(upload);
    // A rejected sheet would keep everyone's sum incomplete.
    if (upload.program === SHEET_PROGRAM && /^(image|video)\//.test(upload.content?.type ?? "")) throw new Error(`this is no sheet; for photos, choose ${PHOTO_PROGRAM}`);
  } catch (error) {
    upload.result = { id: "", state: "refused", reason: /** @type {Error} */ (error).message };
  }
  await saveUpload(upload);
  if (refreshedFields) await saveUpload(Object.assign(upload, await refreshedFields));
  await driveUpload(upload);
}

/** Lists the stored uploads, and continues those without a result.
 * @returns {Promise<void>} */
export async function restoreUploads() {
  window.addEventListener("beforeunload", (event) => {
    if (unstored.size > 0) event.preventDefault();
  });
  initializeList(renderUploads);
  const stored = await loadUploads().catch(() => []);
  for (const upload of stored) {
    // Earlier releases stored an ArrayBuffer.
    upload.content &&= new Blob([upload.content]);
    upload.module &&= new Blob([upload.module]);
    upload.isDelayed = true;
    uploads.add(upload);
  }
  stored.filter(isFinished).slice(0, -MAX_FINISHED_COUNT).forEach(removeUpload);
  const unsent = stored.filter((upload) => !hasResult(upload));
  batch = batch.concat(unsent);
  renderUploads();
  await Promise.all(unsent.map(driveUpload));
}
