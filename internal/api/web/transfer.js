// One attempt to bring an upload to its result. Every request may be repeated.
import { ApiError, formatIdQuery, requestJson } from "./api.js";

/** @typedef {import("./api.js").Job} Job */
/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {import("./uploads.js").Upload} Upload */

export const SHEET_PROGRAM = "tally";
export const ROUTE_PROGRAM = "route";
export const PHOTO_PROGRAM = "triage";
const SHEET_HEADER = "site,item,quantity,unit\n";
const WAIT = "5s";
// Lets 8 MiB cross a link of 0.4 Mbit/s.
const REQUEST_TIMEOUT_MS = 200_000;
const OUTBOX_LIFETIME_MS = 1000;

/** The IDs of the queued jobs, which all uploads share. */
let outbox = { ids: new Set(), readTime: -Infinity };

/** Reads body first, because fetch reports an unreadable file like a lost connection.
 * @template T @param {string} method @param {string} path @param {Blob} [body] @returns {Promise<T>} */
const callNode = async (method, path, body) => requestJson(path, { method, body: await body?.arrayBuffer(), signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });

/** @param {string} id @returns {Promise<Sheet>} */
export const getSheet = (id) => callNode("GET", `/v1/sheets/${formatIdQuery(id)}`);

/** @param {string} id @param {string} action @param {string[][]} [parameters] @returns {Promise<Sheet>} */
export const decideSheet = (id, action, parameters) => callNode("PUT", `/v1/sheets//${action}${formatIdQuery(id)}&${new URLSearchParams(parameters)}`);

/** Returns a job's state in the form of a sheet's.
 * @param {Job} job @returns {Promise<Sheet>} */
async function describeJob({ id, outcome }) {
  if (!outcome) return { id, state: "pending" };
  if (outcome.stderr.startsWith(`${SHEET_PROGRAM}: `) || atob(outcome.output ?? "").startsWith(SHEET_HEADER) || id.startsWith(`${SHEET_PROGRAM}/`)) return getSheet(id);
  if (outcome.kind === "limit_exceeded") return { id, state: "failed", reason: `the job exceeded its ${outcome.limit} limit` };
  if (outcome.exit_code !== 0) return { id, state: "failed", reason: `the job exited with code ${outcome.exit_code}: ${outcome.stderr}` };
  return { id, state: "committed" };
}

/** @param {string} id @returns {Promise<Sheet>} */
export const readJob = async (id) => describeJob(await callNode("GET", `/v1/jobs/${formatIdQuery(id)}&wait=${WAIT}`));

/** @param {Upload} upload @returns {boolean} */
const isSheet = ({ program, id, answers }) => program === SHEET_PROGRAM && (!id || Boolean(answers.replaces));

/** @param {Upload} upload @param {boolean} isQueued @returns {Promise<Sheet>} */
async function sendContent(upload, isQueued) {
  if (isSheet(upload)) {
    const query = new URLSearchParams({ name: upload.name, wait: WAIT, queue: String(isQueued), ...upload.answers });
    return callNode("POST", `/v1/sheets?${query}`, upload.content);
  }
  /** @type {{digest: string}} */
  const { digest } = await callNode("POST", `/v1/programs${upload.program && `?builtin=${encodeURIComponent(upload.program)}`}`, upload.module);
  const collection = isQueued ? "/v1/outbox" : "/v1/jobs";
  const [method, target] = upload.id ? ["PUT", `${collection}/${formatIdQuery(upload.id)}&`] : ["POST", `${collection}?`];
  /** @type {Job} */
  const job = await callNode(method, `${target}program=${digest}&wait=${WAIT}`, upload.content);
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

/** @param {Upload} upload @returns {Promise<Sheet>} */
export async function advanceUpload(upload) {
  const { result } = upload;
  if (!upload.content) return readJob(upload.id);
  if (result?.state === "queued" && (await isInOutbox(result.id))) return result;
  // Another input may have taken an ID that the user chose, which only a submission shows.
  if (result && (isSheet(upload) || !upload.id)) {
    // Without a job that the outbox has saved, the next request finds out why.
    const saved = await (isSheet(upload) ? getSheet : readJob)(result.id).catch((error) => (error.status === 404 ? undefined : Promise.reject(error)));
    if (saved) return { ...saved, repeated: result.repeated };
  }
  try {
    const sent = await sendContent(upload, false);
    return { ...sent, repeated: result ? result.repeated : sent.repeated };
  } catch (error) {
    if (!(error instanceof ApiError) || error.status !== 503 || result) throw error;
    const queued = await sendContent(upload, true);
    outbox.ids.add(queued.id);
    return queued;
  }
}
