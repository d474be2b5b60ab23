// The forms that submit and find jobs.
import { formatIdQuery, requestJson } from "./api.js";
import { getElement, getInput, handleSubmit, showText } from "./dom.js";
import { formatLimit, programSizes } from "./limits.js";
import { initializeShared, listSelectedInputs, refreshSharedFiles, resetChoices, sharedFiles } from "./shared.js";
import { getSum, matchesQuery } from "./sum.js";
import { ROUTE_PROGRAM, SHEET_PROGRAM } from "./transfer.js";
import { initializeTrip, readTrip } from "./trip.js";
import { addUpload, restoreUploads } from "./uploads.js";

const MAX_FOUND_COUNT = 10;

/** @type {Set<string>} */
const builtinNames = new Set();

/** @returns {string} */
const generateJobId = () => Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @returns {File | undefined} */
const getModule = () => (getInput("program").value ? undefined : getInput("module").files?.[0]);

/** Each file is one job, except that the files of a route are the layers of one map. Without a file there is one job, if it has parameters.
 * @param {string} program @returns {Partial<import("./uploads.js").Upload>[]} */
function listInputs(program) {
  const files = Array.from(getInput("input").files ?? []);
  const trip = program === ROUTE_PROGRAM ? readTrip() : undefined;
  const shared = getElement("shared").hidden ? [] : listSelectedInputs();
  const jobArguments = trip?.arguments ?? (getElement("arguments-field").hidden ? [] : getInput("arguments").value.split("\n").filter(Boolean));
  if (files.length + shared.length + (trip ? 0 : jobArguments.length) === 0) throw new Error("Choose a file.");
  const fields = {
    parameters: [...shared.map(({ name }) => ["shared", name]), ...jobArguments.map((argument) => ["arg", argument])],
    sharedSize: shared.reduce((sum, { size }) => sum + size, 0),
  };
  if (files.length > 0 && !trip) return files.map((file) => ({ ...fields, name: file.name, content: file }));
  const name = trip?.name || [...shared, ...files].map((file) => file.name).join(" + ") || jobArguments.join(" ");
  return [{ ...fields, name, content: new Blob(files) }];
}

/** @returns {Promise<void>} */
async function submitFiles() {
  const [program, id] = [getInput("program").value, getInput("job-id").value.trim()];
  // A flood layer may have been published since the form was opened.
  if (program === ROUTE_PROGRAM) await refreshSharedFiles();
  try {
    const inputs = listInputs(program);
    if (id && inputs.length > 1) throw new Error(`A job ID names one job, but ${inputs.length} files are selected.`);
    for (const input of inputs) {
      addUpload({ ...input, program, id, module: getModule(), answers: { day: getInput("day").value, add: String(getInput("delivery").checked) } });
    }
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
  await refreshSharedFiles();
  for (const { name, size } of sharedFiles.filter(({ kind }) => kind === "program")) {
    if (!programSizes.has(name)) getElement("program").lastChild?.before(new Option(`${name}: published`, name));
    programSizes.set(name, size);
  }
}

/** The node chooses the day, because phones differ in their time zones and clocks.
 * @returns {Promise<void>} */
async function showToday() {
  /** @type {{day: string, doubt?: string}} */
  const today = await requestJson("/v1/today");
  getElement("today").textContent = today.doubt ? `Choose the day under More options: ${today.doubt}.` : `Sheets count in the sum of ${today.day}.`;
}

/** @param {string} id @returns {void} */
export function showJob(id) {
  addUpload({ id });
}

/** @param {string} query @returns {Promise<string[]>} the IDs of today's sheets and the node's recent jobs whose ID, file name or site contains query */
async function listMatchingIds(query) {
  /** @type {[import("./sum.js").Sum, import("./monitor.js").Activity]} */
  const [{ sheets }, { recent }] = await Promise.all([getSum(""), requestJson("/v1/activity")]);
  const matches = [...sheets.filter(({ id, name, sites = [] }) => matchesQuery([id, name, ...sites], query)), ...recent.filter(({ id, file }) => matchesQuery([id, file], query))];
  return [...new Set(matches.map(({ id }) => id))];
}

/** Shows the job with the ID query, or else those that match it.
 * @param {string} query @returns {Promise<void>} */
async function findJobs(query) {
  showText("lookup-state", "Searching…");
  try {
    const isJob = await requestJson(`/v1/jobs/${formatIdQuery(query)}`).then(() => true, (error) => error.status !== 404);
    const found = isJob ? [query] : await listMatchingIds(query);
    for (const id of found.slice(0, MAX_FOUND_COUNT)) showJob(id);
    const summary = found.length > MAX_FOUND_COUNT ? `${MAX_FOUND_COUNT} of ${found.length} matching jobs are shown.` : "";
    showText("lookup-state", found.length > 0 ? summary : "No sheet of today or recent job of this node matches, and a job with this ID was never saved.");
  } catch (error) {
    showText("lookup-state", `Error: ${/** @type {Error} */ (error).message}`);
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
  getElement("input").addEventListener("change", () => showToday().catch(console.error));
  getElement("random-id").addEventListener("click", () => (getInput("job-id").value = generateJobId()));
  handleSubmit("submit-form", submitFiles);
  handleSubmit("lookup-form", () => findJobs(getInput("lookup-id").value.trim()));
  showToday().catch(console.error);
  restoreUploads();
}
