// The submission form and the result card.
import { ApiError, formatIdQuery, requestJson, sendRequest } from "./api.js";
import { getElement, getInput, handleSubmit, showText } from "./dom.js";

/** @typedef {import("./api.js").Job} Job */
/** @typedef {import("./api.js").Outcome} Outcome */

const MAX_PAYLOAD_SIZE = 8 * 2 ** 20;
const MAX_PREVIEW_SIZE = 64 * 2 ** 10;

let generatedId = "";
let resultController = new AbortController();

/** Gives a changed job a new ID, unless the user typed one. @returns {void} */
function refreshJobId() {
  const field = getInput("job-id");
  if (field.value !== "" && field.value !== generatedId) return;
  const bytes = crypto.getRandomValues(new Uint8Array(12));
  field.value = generatedId = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** @param {string} text @param {"" | "ok" | "warning" | "error"} severity @returns {void} */
const showState = (text, severity) => showText("result-state", text, `notice ${severity}`);

/** Gives the result card to one job, and aborts the requests of the previous one.
 * @param {string} id @param {(signal: AbortSignal) => Promise<void>} fill @returns {Promise<void>} */
async function showResult(id, fill) {
  resultController.abort();
  const { signal } = (resultController = new AbortController());
  showText("result-id", id);
  for (const part of ["result-output", "result-stderr", "download"]) showText(part, "");
  showState("Waiting for the mesh…", "");
  getElement("result").hidden = false;
  getElement("result").scrollIntoView({ block: "nearest" });
  try {
    await fill(signal);
  } catch (error) {
    if (!signal.aborted) showState(`Error: ${/** @type {Error} */ (error).message}`, "error");
  }
}

/** @param {Job} job @param {AbortSignal} signal @returns {Promise<void>} */
async function followJob(job, signal) {
  const query = formatIdQuery(job.id);
  while (!job.outcome) {
    const copies = job.receipt ? ` on ${job.receipt.stored_by.length} devices` : "";
    showState(`Saved${copies}. Waiting for the outcome…`, "warning");
    job = await requestJson(`/v1/jobs/${query}&wait=20s`, { signal });
  }
  const output = await (await sendRequest(`/v1/jobs//output${query}`, { signal })).arrayBuffer();
  showOutcome(job.outcome, output);
}

/** @param {Outcome} outcome @param {ArrayBuffer} output @returns {void} */
function showOutcome(outcome, output) {
  if (outcome.kind === "limit_exceeded") showState(`Committed: the job exceeded its ${outcome.limit} limit.`, "error");
  else if (outcome.exit_code !== 0) showState(`Committed: the job exited with code ${outcome.exit_code}.`, "error");
  else showState(`Committed. Ran for ${outcome.cpu_ms} ms on device ${outcome.worker.slice(0, 8)}.`, "ok");
  showText("result-stderr", outcome.stderr);
  if (output.byteLength === 0) return;

  const preview = new TextDecoder().decode(output.slice(0, MAX_PREVIEW_SIZE), { stream: true });
  const isText = !/[\0\uFFFD]/.test(preview);
  if (isText) showText("result-output", output.byteLength > MAX_PREVIEW_SIZE ? `${preview}\n… (truncated; download the rest)` : preview);
  const link = /** @type {HTMLAnchorElement} */ (getElement("download"));
  URL.revokeObjectURL(link.href);
  link.href = URL.createObjectURL(new Blob([output], { type: "application/octet-stream" }));
  link.download = isText ? "output.txt" : "output.bin";
  showText("download", `Download ${output.byteLength.toLocaleString()} bytes`);
}

/** Stores the selected program, and sends the input to a collection.
 * @param {"jobs" | "outbox"} collection @param {string} id @param {AbortSignal} signal @returns {Promise<Job & {reason?: string}>} */
async function sendJob(collection, id, signal) {
  const builtinName = getInput("program").value;
  const module = builtinName ? undefined : getInput("module").files?.[0];
  const input = getInput("input").files?.[0];
  const size = (module?.size ?? 0) + (input?.size ?? 0);
  if (size > MAX_PAYLOAD_SIZE) throw new Error(`the files have ${size.toLocaleString()} bytes; program plus input is limited to 8 MiB`);
  const query = builtinName ? `?builtin=${encodeURIComponent(builtinName)}` : "";
  /** @type {{digest: string}} */
  const { digest } = await requestJson(`/v1/programs${query}`, { method: "POST", body: module, signal });
  return requestJson(`/v1/${collection}/${formatIdQuery(id)}&program=${digest}&wait=2s`, { method: "PUT", body: input, signal });
}

/** @returns {void} */
function submitJob() {
  const id = getInput("job-id").value;
  getElement("queue").hidden = true;
  showResult(id, async (signal) => {
    const job = await sendJob("jobs", id, signal).catch((error) => {
      if (!(error instanceof ApiError) || ![0, 429, 503].includes(error.status)) throw error;
      getElement("queue").hidden = signal.aborted || error.status === 0;
      throw new Error(`not known to be saved, so submit it again under this ID: ${error.message}`);
    });
    await followJob(job, signal);
  });
}

/** @returns {void} */
function queueJob() {
  if (!(/** @type {HTMLFormElement} */ (getElement("submit-form")).reportValidity())) return;
  const id = getInput("job-id").value;
  showResult(id, async (signal) => {
    const entry = await sendJob("outbox", id, signal);
    if (entry.state === "rejected") throw new Error(entry.reason);
    getElement("queue").hidden = true;
    showState("Queued, not saved. This node submits the job when the mesh is available.", "warning");
  });
}

/** @param {string} id @returns {void} */
export function showJob(id) {
  showResult(id, async (signal) => followJob(await requestJson(`/v1/jobs/${formatIdQuery(id)}`, { signal }), signal));
}

/** @param {{name: string, description: string}[]} builtinPrograms @returns {void} */
export function initializeJobs(builtinPrograms) {
  getElement("program").append(
    ...builtinPrograms.map(({ name, description }) => new Option(`${name}: ${description}`, name)),
    new Option("Your own WebAssembly module…", ""),
  );
  getElement("program").addEventListener("change", () => {
    const isUpload = getInput("program").value === "";
    getElement("module-field").hidden = !isUpload;
    getInput("module").required = isUpload;
  });
  for (const id of ["program", "module", "input"]) getElement(id).addEventListener("change", refreshJobId);
  refreshJobId();
  handleSubmit("submit-form", submitJob);
  handleSubmit("lookup-form", () => showJob(getInput("lookup-id").value));
  getElement("queue").addEventListener("click", queueJob);
}
