// One attempt to bring an upload to its result. Every request may be repeated.
import { ApiError, formatHex, formatIdQuery, requestJson, sendBlob } from "./api.js";
import { storeUpload } from "./storage.js";
import { rewordMapError } from "./trip.js";

/** @typedef {import("./api.js").Job} Job */
/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {import("./uploads.js").Upload} Upload */

export const SHEET_PROGRAM = "tally";
export const ROUTE_PROGRAM = "route";
export const PHOTO_PROGRAM = "triage";
/** @type {Record<string, string[]>} by name, of all releases; another program may write the same output */
export const builtinDigests = {};
// Short, so that the next file is sent while this one runs.
const SUBMIT_WAIT = "300ms";
const READ_WAIT = "2s";
const REQUEST_TIMEOUT_MS = 120_000;
const OUTBOX_LIFETIME_MS = 1000;
// After these, the node's outbox takes over the retries, so that the page can be closed.
const QUEUED_STATUS_CODES = [429, 503];
// Parts of the node's messages.
const CORRUPT_ENTRY_REASON = "outbox file is corrupt";
const PROGRAM_MISMATCH_REMEDY = "the input is the same, so if that program is another release";

/** @typedef {{id: string, state: string, reason?: string, sheet?: object}} OutboxEntry */

/** The entries by job ID, which all uploads share.
 * @type {{entries: Map<string, OutboxEntry>, startTime: number, endTime: number}} */
let outbox = { entries: new Map(), startTime: -Infinity, endTime: -Infinity };
/** @type {Map<string, number>} by job ID */
const enqueueTimes = new Map();

/** @template T @param {string} method @param {string} path @returns {Promise<T>} */
export const callNode = (method, path) => requestJson(path, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });

/** @param {string} id @returns {Promise<Sheet>} */
export const getSheet = (id) => callNode("GET", `/v1/sheets/${formatIdQuery(id)}`);

/** Names the state that the page shows, so that a late or repeated request overrides no later decision.
 * @param {Sheet} sheet @param {string} action @param {string[][]} [parameters] @returns {Promise<Sheet>} */
export const decideSheet = ({ id, decision_count: decisionCount = 0 }, action, parameters = []) => (
  callNode("PUT", `/v1/sheets//${action}${formatIdQuery(id)}&${new URLSearchParams([...parameters, ["decision_count", String(decisionCount)]])}`));

/** Returns a job's state in the form of a sheet's.
 * @param {Job} job @returns {Promise<Sheet>} */
async function describeJob({ id, spec, outcome, origin }) {
  if (!outcome) return { id, state: "pending" };
  if (builtinDigests[SHEET_PROGRAM].includes(spec.program) || id.startsWith(`${SHEET_PROGRAM}/`)) return getSheet(id);
  const job = { id, origin, name: origin?.file };
  if (outcome.kind === "limit_exceeded") return { ...job, state: "failed", reason: `the job exceeded its ${outcome.limit} limit` };
  const reason = `the job exited with code ${outcome.exit_code}: ${outcome.stderr}`;
  if (outcome.exit_code !== 0) return { ...job, state: "failed", reason: outcome.stderr.startsWith(`${ROUTE_PROGRAM}: `) ? rewordMapError(reason) : reason };
  return { ...job, state: "committed" };
}

/** @param {string} id @returns {Promise<Sheet>} */
export const readJob = async (id) => describeJob(await callNode("GET", `/v1/jobs/${formatIdQuery(id)}&wait=${READ_WAIT}`));

/** @param {Upload} upload @returns {boolean} */
const isSheet = ({ program, id, answers }) => program === SHEET_PROGRAM && (!id || Boolean(answers.replaces));

/** @param {Upload} upload @param {boolean} isQueued @param {(fraction: number) => void} onProgress @returns {Promise<Sheet>} */
async function sendContent(upload, isQueued, onProgress) {
  const delayed = String(Boolean(upload.isDelayed));
  if (isSheet(upload)) {
    const query = new URLSearchParams({
      name: upload.name, wait: READ_WAIT, queue: String(isQueued), delayed, submitted_on: upload.submittedOn ?? "", token: upload.token ?? "", ...upload.answers,
    });
    if (upload.content instanceof File) query.set("modified_ms", String(upload.content.lastModified));
    return sendBlob("POST", `/v1/sheets?${query}`, upload.content, onProgress);
  }
  const program = upload.program || /** @type {{digest: string}} */ (await sendBlob("POST", "/v1/programs", upload.module)).digest;
  const query = new URLSearchParams([["program", program], ["file", upload.name], ["wait", SUBMIT_WAIT], ...(upload.parameters ?? [])]);
  if (isQueued) query.set("delayed", delayed);
  if (isQueued && upload.token) query.set("request_id", upload.token);
  const collection = isQueued ? "/v1/outbox" : "/v1/jobs";
  const [method, target] = upload.id ? ["PUT", `${collection}/${formatIdQuery(upload.id)}&`] : ["POST", `${collection}?`];
  /** @type {Job} */
  const job = await sendBlob(method, `${target}${query}`, upload.content, onProgress);
  return isQueued ? { id: job.id, state: "queued", queuedProgram: job.spec.program } : describeJob(job);
}

/** @param {string} id of a job that was queued @returns {Promise<OutboxEntry | undefined>} */
async function findOutboxEntry(id) {
  const startTime = performance.now();
  if (startTime - outbox.endTime > OUTBOX_LIFETIME_MS) {
    /** @type {{entries: OutboxEntry[]}} */
    const { entries } = await callNode("GET", "/v1/outbox");
    // An earlier release gave a suffix to a sheet that was queued again. Of its entries, the map keeps a queued one.
    entries.sort((left, right) => Number(left.state === "queued") - Number(right.state === "queued"));
    outbox = { entries: new Map(entries.map((entry) => [entry.sheet ? entry.id.replace(/\+\d+$/, "") : entry.id, entry])), startTime, endTime: performance.now() };
  }
  return (enqueueTimes.get(id) ?? -Infinity) >= outbox.startTime ? { id, state: "queued" } : outbox.entries.get(id);
}

/** The outbox lists an entry with a damaged header under the name of its file. Without crypto.subtle, as over plain HTTP, it is not found.
 * @param {string} id @returns {Promise<OutboxEntry | undefined>} */
async function findHeaderlessEntry(id) {
  const digest = await crypto.subtle?.digest("SHA-256", new TextEncoder().encode(id));
  return digest && outbox.entries.get(`${formatHex(new Uint8Array(digest, 0, 16))}.job`);
}

/** Also repairs the upload's outbox entry.
 * @param {Upload} upload @param {(fraction: number) => void} onProgress @returns {Promise<Sheet>} */
async function enqueueContent(upload, onProgress) {
  const queued = await sendContent(upload, true, onProgress);
  enqueueTimes.set(queued.id, performance.now());
  return queued;
}

/** Stores first that the outbox may have the upload, because only the outbox knows whether an entry was removed after a lost response.
 * @param {Upload} upload @param {(fraction: number) => void} onProgress @returns {Promise<Sheet>} */
async function startEnqueueing(upload, onProgress) {
  upload.mayBeQueued = true;
  if (upload.name) await storeUpload(upload).catch(console.error);
  return enqueueContent(upload, onProgress).catch((error) => {
    upload.mayBeQueued = !QUEUED_STATUS_CODES.includes(error.status);
    throw error;
  });
}

/** @param {ApiError} error @returns {Promise<undefined> | undefined} */
const ignoreNotFound = (error) => (error.status === 404 ? undefined : Promise.reject(error));

/** @param {Upload} upload @param {string} id @returns {Promise<Sheet | undefined>} */
const findSaved = (upload, id) => (isSheet(upload) ? getSheet : readJob)(id).catch(ignoreNotFound);

/** The outbox has resolved each name once, and the name may have a later version by now.
 * @param {Upload} upload @param {Job["spec"]} spec of the saved job @returns {Upload} upload with the versions of spec */
function pinSharedInputs(upload, { shared = [] }) {
  let index = 0;
  const parameters = (upload.parameters ?? []).map(([key, value]) => {
    const savedInput = key === "shared" ? shared[index++] : undefined;
    return [key, savedInput && !value.startsWith("sha256:") ? savedInput.digest : value];
  });
  return { ...upload, parameters };
}

/** @param {Upload} upload @param {Sheet} queued its result @param {(fraction: number) => void} onProgress @returns {Promise<Sheet>} */
async function advanceQueuedUpload(upload, queued, onProgress) {
  const [{ id }, { replaces: targetId }] = [queued, upload.answers];
  const entry = (await findOutboxEntry(id)) ?? (await findHeaderlessEntry(id));
  if (entry?.state === "queued") return queued;
  if (entry?.reason?.startsWith(CORRUPT_ENTRY_REASON)) {
    // Earlier releases stored no submittedOn.
    if (isSheet(upload) && !targetId) upload.submittedOn ??= id.split("/")[1];
    return enqueueContent(upload, onProgress);
  }
  const saved = await findSaved(upload, id);
  if (!saved) {
    const reason = entry?.reason ?? "it was removed from the node's outbox or lost there, and no job has its ID. Ask the node's operator before you send it again.";
    return { id, state: "refused", isResendable: true, reason };
  }
  if (isSheet(upload)) return { ...saved, repeated: queued.repeated || saved.id !== id };
  if (!upload.id) return saved;
  // Another input may have taken the ID, which only a submission shows. The program's name may resolve to a later release by now.
  /** @type {Job} */
  const { spec } = await callNode("GET", `/v1/jobs/${formatIdQuery(id)}`);
  return sendContent(entry ? upload : pinSharedInputs(upload, spec), false, onProgress).catch((error) => {
    if (entry || !error.message.includes(PROGRAM_MISMATCH_REMEDY)) throw error;
    // Earlier releases stored no queuedProgram. Their outbox keeps an entry whose program differs.
    if (spec.program !== (queued.queuedProgram ?? spec.program)) throw error;
    return saved;
  });
}

/** @param {Upload} upload @param {(fraction: number) => void} onProgress @returns {Promise<Sheet>} */
export async function advanceUpload(upload, onProgress) {
  const { result, answers } = upload;
  if (!upload.content) return readJob(upload.id);
  if (result?.state === "queued") return advanceQueuedUpload(upload, result, onProgress);
  const saved = result && (await findSaved(upload, result.id));
  if (saved) return { ...saved, repeated: result.repeated };
  // Earlier releases stored neither submittedOn nor dayDoubt.
  if (isSheet(upload) && !answers.replaces && !answers.day && !upload.submittedOn) {
    return { id: "", state: "undecided", question: "unknown_day", reason: upload.dayDoubt ?? "this browser has not stored the day on which it was submitted" };
  }
  if (upload.mayBeQueued && !result) return enqueueContent(upload, onProgress);
  try {
    const sent = await sendContent(upload, false, onProgress);
    return { ...sent, repeated: result ? result.repeated : sent.repeated };
  } catch (error) {
    if (!(error instanceof ApiError) || !QUEUED_STATUS_CODES.includes(error.status) || result) throw error;
    return startEnqueueing(upload, onProgress);
  }
}
