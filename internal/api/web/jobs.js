// The forms that submit and find jobs.
import { formatIdQuery, generateId, requestJson } from "./api.js";
import { getElement, getInput, handleSubmit, showText } from "./dom.js";
import { formatLimit, programSizes } from "./limits.js";
import { initializeShared, isListCurrent, listSelectedInputs, refreshMaps, refreshSharedFiles, resetChoices, sharedFiles } from "./shared.js";
import { getSum, matchesQuery } from "./sum.js";
import { loadToday, readSubmissionDay } from "./today.js";
import { ROUTE_PROGRAM, SHEET_PROGRAM } from "./transfer.js";
import { initializeTrip, readTrip } from "./trip.js";
import { addUpload, restoreUploads } from "./uploads.js";

const MAX_FOUND_COUNT = 10;

/** @type {Set<string>} */
const builtinNames = new Set();

/** @returns {File | undefined} */
const getModule = () => (getInput("program").value ? undefined : getInput("module").files?.[0]);

/** Each file is one job, except that the files of a route are the layers of one map. Without a file there is one job, if it has parameters.
 * @param {string} program @param {string} id @returns {Partial<import("./uploads.js").Upload>[]} */
function listInputs(program, id) {
  const files = Array.from(getInput("input").files ?? []);
  const trip = program === ROUTE_PROGRAM ? readTrip() : undefined;
  const shared = getElement("shared").hidden ? [] : listSelectedInputs();
  const jobArguments = trip?.arguments ?? (getElement("arguments-field").hidden ? [] : getInput("arguments").value.split("\n").filter(Boolean));
  if (files.length + shared.length + (trip ? 0 : jobArguments.length) === 0) {
    throw new Error(trip && !isListCurrent() ? "The published maps cannot be read now. Try again when the node is connected, or send your own map." : "Choose a file.");
  }
  // With digests, every attempt sends the same spec. A route without an ID is safer on the layers that are the latest when it reaches the mesh.
  const usesDigests = isListCurrent() && (id !== "" || !trip);
  const fields = {
    parameters: [...shared.map(({ name, digest }) => ["shared", usesDigests ? digest : name]), ...jobArguments.map((argument) => ["arg", argument])],
    sharedSize: shared.reduce((sum, { size }) => sum + size, 0),
  };
  if (files.length > 0 && !trip) return files.map((file) => ({ ...fields, name: file.name, content: file }));
  const name = trip?.name || [...shared, ...files].map((file) => file.name).join(" + ") || jobArguments.join(" ");
  return [{ ...fields, name, content: new Blob(files) }];
}

/** @returns {Promise<void>} */
async function submitFiles() {
  const [program, id] = [getInput("program").value, getInput("job-id").value.trim()];
  const [day, isDelivery] = [getInput("day").value, getInput("delivery").checked];
  // A file may have been published since the form was opened.
  if (program === ROUTE_PROGRAM) await refreshMaps();
  else if (listSelectedInputs().length > 0) await refreshSharedFiles();
  const submissionDay = program === SHEET_PROGRAM && !id && !day ? await readSubmissionDay() : {};
  try {
    const inputs = listInputs(program, id);
    if (id && inputs.length > 1) throw new Error(`A job ID names one job, but ${inputs.length} files are selected.`);
    if (id && program === SHEET_PROGRAM && (isDelivery || day)) throw new Error("A sheet with its own job ID can neither be a delivery nor name a day. Clear the job ID under More options.");
    for (const input of inputs) addUpload({ ...input, ...submissionDay, program, id, module: getModule(), answers: { day, add: String(isDelivery) } });
  } catch (error) {
    return showText("form-error", /** @type {Error} */ (error).message);
  }
  showText("form-error", "");
  for (const field of ["job-id", "day", ...(program === ROUTE_PROGRAM ? [] : ["input"])]) getInput(field).value = "";
  getInput("delivery").checked = false;
}

/** @returns {void} */
function showProgramFields() {
  const program = getInput("program").value;
  const isRoute = program === ROUTE_PROGRAM;
  getElement("module-field").hidden = program !== "";
  getInput("module").required = program === "";
  getElement("trip").hidden = !isRoute;
  getElement("arguments-field").hidden = builtinNames.has(program);
  getElement("shared").hidden = getElement("publish-form").hidden = builtinNames.has(program) && !isRoute;
  getElement("day-field").hidden = getElement("delivery-field").hidden = getElement("today").hidden = program !== SHEET_PROGRAM;
  const limit = formatLimit(program, getModule());
  showText("input-label", isRoute ? `Your own roads and floods; all maps together up to ${limit}` : `Files, up to ${limit} each`);
}

/** @returns {Promise<void>} */
async function showPublishedFiles() {
  await (getInput("program").value === ROUTE_PROGRAM ? refreshMaps() : refreshSharedFiles());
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

/** @param {{builtin: {name: string, description: string, size: number}[]}} programs @returns {void} */
export function initializeJobs({ builtin }) {
  for (const { name, size } of builtin) {
    builtinNames.add(name);
    programSizes.set(name, size);
  }
  getElement("program").append(
    ...builtin.map(({ name, description }) => new Option(`${name}: ${description}`, name)),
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
  handleSubmit("submit-form", submitFiles);
  handleSubmit("lookup-form", () => findJobs(getInput("lookup-id").value.trim()));
  loadToday();
  restoreUploads();
}
