// The forms that submit and find jobs.
import { formatIdQuery, generateId, requestJson } from "./api.js";
import { getElement, getInput, handleSubmit, showText } from "./dom.js";
import { initializeEntry } from "./entry.js";
import { formatLimit, programSizes } from "./limits.js";
import { copySelection, initializeShared, isListCurrent, listConflictingMaps, listSelectedInputs, refreshSharedFiles, resetChoices, sharedFiles } from "./shared.js";
import { getSum, matchesQuery } from "./sum.js";
import { getSubmissionDay, loadToday } from "./today.js";
import { builtinDigests, PHOTO_PROGRAM, ROUTE_PROGRAM, SHEET_PROGRAM } from "./transfer.js";
import { initializeTrip, readTrip } from "./trip.js";
import { addUpload, restoreUploads } from "./uploads.js";

const MAX_FOUND_COUNT = 10;
const LOAD_PROGRAMS = ["checksum", "spin"];

/** @type {Set<string>} */
const builtinNames = new Set();

/** @returns {File | undefined} */
const getModule = () => (getInput("program").value ? undefined : getInput("module").files?.[0]);

/** @typedef {import("./uploads.js").Upload} Upload */
/** @typedef {ReturnType<typeof readForm>} Form */

/** Copies every field at once, because the user may edit the form while Submit waits for the node. */
function readForm() {
  const program = getInput("program").value;
  const trip = program === ROUTE_PROGRAM ? readTrip() : undefined;
  return {
    program, trip, id: getInput("job-id").value.trim(), day: getInput("day").value, isDelivery: getInput("delivery").checked,
    flight: program === PHOTO_PROGRAM ? getInput("flight").value.trim() : "",
    files: Array.from(getInput("input").files ?? []), module: getModule(), selection: copySelection(),
    jobArguments: trip?.arguments ?? (getElement("arguments-field").hidden ? [] : getInput("arguments").value.split("\n").filter(Boolean)),
  };
}

/** @param {Form} form @returns {boolean} */
const needsToday = ({ program, id, day }) => program === SHEET_PROGRAM && !id && !day;

/** @param {Form} form @returns {Partial<Upload>} the fields that depend on the node's day and published files, as last read */
function computeNodeFields(form) {
  const { id, trip, files, selection, jobArguments } = form;
  const shared = listSelectedInputs(selection);
  // With digests, every attempt sends the same spec. A route without an ID is safer on the layers that are the latest when it reaches the mesh.
  const usesDigests = isListCurrent() && (id !== "" || !trip);
  const references = [...shared.map((file) => (usesDigests ? (trip && file.compiled_digest) || file.digest : file.name)), ...listConflictingMaps(selection)];
  return {
    parameters: [...references.map((reference) => ["shared", reference]), ...jobArguments.map((argument) => ["arg", argument])],
    sharedSize: shared.reduce((sum, { size }) => sum + size, 0),
    ...(needsToday(form) && getSubmissionDay()),
    ...((trip || files.length === 0) && { name: trip?.name || [...shared, ...files].map((file) => file.name).join(" + ") || jobArguments.join(" ") }),
  };
}

/** @param {Form} form @returns {Promise<void> | undefined} the request that may change computeNodeFields, if one is needed */
function refreshNodeFields(form) {
  if (form.trip || listSelectedInputs(form.selection).length > 0) return refreshSharedFiles();
  return needsToday(form) && getSubmissionDay().dayDoubt ? loadToday() : undefined;
}

/** @param {Form} form @returns {boolean} */
const hasInput = ({ files, selection, trip, jobArguments }) => files.length + listSelectedInputs(selection).length + listConflictingMaps(selection).length + (trip ? 0 : jobArguments.length) > 0;

/** A browser refuses to read a file that has changed since it was chosen.
 * @param {File} file @returns {Promise<unknown>} */
const checkReadable = (file) => file.slice(0, 1).arrayBuffer().catch(() => {
  throw new Error(`${file.name} has changed or cannot be read. Choose the files again.`);
});

/** Each file is one job, except that the files of a route are the layers of one map. Without a file there is one job, if it has parameters.
 * @returns {Promise<void>} */
async function submitFiles() {
  const form = readForm();
  const { program, id, day, isDelivery, files, module, trip, flight } = form;
  const contents = files.length > 0 && !trip ? files.map((file) => ({ name: file.name, content: file })) : [{ content: new Blob(files) }];
  if (id && contents.length > 1) throw new Error(`A job ID names one job, but ${contents.length} files are selected.`);
  if (id && program === SHEET_PROGRAM && (isDelivery || day)) throw new Error("A sheet with its own job ID can neither be a delivery nor name a day. Clear the job ID under More options.");
  const refreshedFields = refreshNodeFields(form)?.then(() => computeNodeFields(form));
  if (trip && !hasInput(form)) await refreshedFields;
  if (!hasInput(form)) {
    throw new Error(trip && !isListCurrent() ? "The published maps cannot be read now. Try again when the node is connected, or send your own map." : "Choose a file.");
  }
  // A route's form keeps its files, and sendBlob cannot name the one that has changed.
  if (trip && files.length > 0) await Promise.all(files.map(checkReadable));
  for (const content of contents) {
    const jobId = id || (flight && "name" in content ? `${PHOTO_PROGRAM}/${flight}/${content.name}` : "");
    addUpload({ ...content, ...computeNodeFields(form), program, id: jobId, module, answers: { day, add: String(isDelivery) } }, refreshedFields);
  }
  showText("form-error", "");
  if (getInput("job-id").value.trim() === id) getInput("job-id").value = "";
  if (trip) return;
  for (const field of ["day", "input"]) getInput(field).value = "";
  getInput("delivery").checked = false;
}

/** @returns {void} */
function showProgramFields() {
  const program = getInput("program").value;
  const isRoute = program === ROUTE_PROGRAM;
  getElement("module-field").hidden = program !== "";
  getInput("module").required = program === "";
  getElement("trip").hidden = !isRoute;
  getElement("flight-field").hidden = program !== PHOTO_PROGRAM;
  getElement("arguments-field").hidden = builtinNames.has(program);
  getElement("shared").hidden = getElement("publish-form").hidden = builtinNames.has(program) && !isRoute;
  getElement("day-field").hidden = getElement("delivery-field").hidden = getElement("today").hidden = program !== SHEET_PROGRAM;
  const limit = formatLimit(program, getModule());
  showText("input-label", isRoute ? `Your own roads and floods; all maps together up to ${limit}` : `Files, up to ${limit} each`);
}

/** @returns {Promise<void>} */
async function showPublishedFiles() {
  await refreshSharedFiles();
  for (const { name, size } of sharedFiles.filter(({ kind }) => kind === "program")) {
    if (!programSizes.has(name)) getElement("program").lastChild?.before(new Option(`${name}: published`, name));
    programSizes.set(name, size);
  }
}

/** @param {string} id @returns {void} */
export function showJob(id) {
  addUpload({ id });
}

/** @param {string} query @returns {Promise<string[]>} the IDs of today's sheets and the node's recent jobs whose ID, file name or site contains query */
async function listMatchingIds(query) {
  /** @type {[import("./sum.js").Sum, import("./monitor.js").Activity]} */
  const [{ sheets, failed_shards: failedShards }, { recent }] = await Promise.all([getSum(""), requestJson("/v1/activity")]);
  const matches = [...sheets.filter(({ id, name, sites = [] }) => matchesQuery([id, name, ...sites], query)), ...recent.filter(({ id, file }) => matchesQuery([id, file], query))];
  if (matches.length === 0 && failedShards.length > 0) throw new Error(`${failedShards.length} shards do not answer`);
  return [...new Set(matches.map(({ id }) => id))];
}

/** Shows the job with the ID query, or else those that match it.
 * @param {string} query @returns {Promise<void>} */
async function findJobs(query) {
  showText("lookup-state", "Searching…");
  try {
    const isJob = await requestJson(`/v1/jobs/${formatIdQuery(query)}`).then(() => true, (error) => ([400, 404].includes(error.status) ? false : Promise.reject(error)));
    const found = isJob ? [query] : await listMatchingIds(query);
    for (const id of found.slice(0, MAX_FOUND_COUNT)) showJob(id);
    const summary = found.length > MAX_FOUND_COUNT ? `${MAX_FOUND_COUNT} of ${found.length} matching jobs are shown.` : "";
    showText("lookup-state", found.length > 0 ? summary : "No sheet of today or recent job of this node matches, and a job with this ID was never saved.");
  } catch (error) {
    showText("lookup-state", `The page cannot search now: ${/** @type {Error} */ (error).message}`);
  }
}

/** @param {{builtin: {name: string, description: string, size: number}[], digests: Record<string, string[]>}} programs @returns {void} */
export function initializeJobs({ builtin, digests }) {
  Object.assign(builtinDigests, digests);
  for (const { name, size } of builtin) {
    builtinNames.add(name);
    programSizes.set(name, size);
  }
  getElement("program").append(
    ...builtin.filter(({ name }) => !LOAD_PROGRAMS.includes(name)).map(({ name, description }) => new Option(`${name}: ${description}`, name)),
    new Option("Your own WebAssembly module…", ""),
  );
  for (const id of ["program", "module"]) getElement(id).addEventListener("change", showProgramFields);
  getElement("program").addEventListener("change", () => {
    resetChoices(getInput("program").value === ROUTE_PROGRAM);
    showPublishedFiles();
  });
  showProgramFields();
  showPublishedFiles();
  initializeShared();
  initializeTrip();
  getElement("input").addEventListener("change", loadToday);
  getElement("random-id").addEventListener("click", () => (getInput("job-id").value = generateId()));
  handleSubmit("submit-form", () => submitFiles().catch((error) => showText("form-error", error.message)));
  handleSubmit("lookup-form", () => findJobs(getInput("lookup-id").value.trim()));
  loadToday();
  restoreUploads();
  initializeEntry();
}
