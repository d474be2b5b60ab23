// One attempt to bring an upload to its result. Every request may be repeated.
import { ApiError, formatIdQuery, requestJson, sendBlob } from "./api.js";

/** @typedef {import("./api.js").Job} Job */
/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {import("./uploads.js").Upload} Upload */

export const SHEET_PROGRAM = "tally";
export const ROUTE_PROGRAM = "route";
export const PHOTO_PROGRAM = "triage";
const SHEET_HEADER = "site,item,quantity,unit\n";
// Short, so that the next file is sent while this one runs.
const SUBMIT_WAIT = "300ms";
const READ_WAIT = "2s";
const REQUEST_TIMEOUT_MS = 120_000;
const OUTBOX_LIFETIME_MS = 1000;
// After these, the node's outbox takes over the retries, so that the page can be closed.
const QUEUED_STATUS_CODES = [429, 503];

/** The IDs of the queued jobs, which all uploads share. */
let outbox = { ids: new Set(), readTime: -Infinity };

/** @template T @param {string} method @param {string} path @returns {Promise<T>} */
const callNode = (method, path) => requestJson(path, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });

/** @param {string} id @returns {Promise<Sheet>} */
export const getSheet = (id) => callNode("GET", `/v1/sheets/${formatIdQuery(id)}`);

/** Names the state that the page shows, so that a late or repeated request overrides no later decision.
 * @param {Sheet} sheet @param {string} action @param {string[][]} [parameters] @returns {Promise<Sheet>} */
export const decideSheet = ({ id, decision_count: decisionCount = 0 }, action, parameters = []) => (
  callNode("PUT", `/v1/sheets//${action}${formatIdQuery(id)}&${new URLSearchParams([...parameters, ["decision_count", String(decisionCount)]])}`));

/** Returns a job's state in the form of a sheet's.
 * @param {Job} job @returns {Promise<Sheet>} */
async function describeJob({ id, outcome, origin }) {
  if (!outcome) return { id, state: "pending" };
  if (outcome.stderr.startsWith(`${SHEET_PROGRAM}: `) || atob(outcome.output ?? "").startsWith(SHEET_HEADER) || id.startsWith(`${SHEET_PROGRAM}/`)) return getSheet(id);
  const job = { id, origin, name: origin?.file };
  if (outcome.kind === "limit_exceeded") return { ...job, state: "failed", reason: `the job exceeded its ${outcome.limit} limit` };
  if (outcome.exit_code !== 0) return { ...job, state: "failed", reason: `the job exited with code ${outcome.exit_code}: ${outcome.stderr}` };
  return { ...job, state: "committed" };
}

/** @param {string} id @returns {Promise<Sheet>} */
export const readJob = async (id) => describeJob(await callNode("GET", `/v1/jobs/${formatIdQuery(id)}&wait=${READ_WAIT}`));

/** @param {Upload} upload @returns {boolean} */
const isSheet = ({ program, id, answers }) => program === SHEET_PROGRAM && (!id || Boolean(answers.replaces));

/** @param {Upload} upload @param {boolean} isQueued @param {(fraction: number) => void} onProgress @returns {Promise<Sheet>} */
async function sendContent(upload, isQueued, onProgress) {
  if (isSheet(upload)) {
    const query = new URLSearchParams({ name: upload.name, wait: SUBMIT_WAIT, queue: String(isQueued), ...upload.answers });
    return sendBlob("POST", `/v1/sheets?${query}`, upload.content, onProgress);
  }
  const program = upload.program || /** @type {{digest: string}} */ (await sendBlob("POST", "/v1/programs", upload.module)).digest;
  const query = new URLSearchParams([["program", program], ["file", upload.name], ["wait", SUBMIT_WAIT], ...(upload.parameters ?? [])]);
  const collection = isQueued ? "/v1/outbox" : "/v1/jobs";
  const [method, target] = upload.id ? ["PUT", `${collection}/${formatIdQuery(upload.id)}&`] : ["POST", `${collection}?`];
  /** @type {Job} */
  const job = await sendBlob(method, `${target}${query}`, upload.content, onProgress);
  return isQueued ? { id: job.id, state: "queued" } : describeJob(job);
}

/** @param {string} id @returns {Promise<boolean>} */
async function isInOutbox(id) {
  if (performance.now() - outbox.readTime > OUTBOX_LIFETIME_MS) {
    /** @type {{entries: (Job & {sheet?: object})[]}} */
    const { entries } = await callNode("GET", "/v1/outbox");
    // A sheet that is queued again has a suffix.
    const ids = entries.filter(({ state }) => state === "queued").map((entry) => (entry.sheet ? entry.id.replace(/\+\d+$/, "") : entry.id));
    outbox = { ids: new Set(ids), readTime: performance.now() };
  }
  return outbox.ids.has(id);
}

/** @param {Upload} upload @param {(fraction: number) => void} onProgress @returns {Promise<Sheet>} */
export async function advanceUpload(upload, onProgress) {
  const { result } = upload;
  if (!upload.content) return readJob(upload.id);
  if (result?.state === "queued" && (await isInOutbox(result.id))) return result;
  // Another input may have taken the ID of a queued job, which only a submission shows.
  if (result && (isSheet(upload) || !upload.id || result.state === "pending")) {
    // Without a job that the outbox has saved, the next request finds out why.
    const saved = await (isSheet(upload) ? getSheet : readJob)(result.id).catch((error) => (error.status === 404 ? undefined : Promise.reject(error)));
    if (saved) return { ...saved, repeated: result.repeated };
  }
  try {
    const sent = await sendContent(upload, false, onProgress);
    return { ...sent, repeated: result ? result.repeated : sent.repeated };
  } catch (error) {
    if (!(error instanceof ApiError) || !QUEUED_STATUS_CODES.includes(error.status) || result) throw error;
    const queued = await sendContent(upload, true, onProgress);
    outbox.ids.add(queued.id);
    return queued;
  }
}
