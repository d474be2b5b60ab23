// The forms that submit and find jobs.
import { formatIdQuery, requestJson } from "./api.js";
import { getElement, getInput, handleSubmit, showText } from "./dom.js";
import { formatLimit, programSizes } from "./limits.js";
import { getSum, matchesQuery } from "./sum.js";
import { ROUTE_PROGRAM, SHEET_PROGRAM } from "./transfer.js";
import { initializeTrip, readTrip } from "./trip.js";
import { addUpload, restoreUploads } from "./uploads.js";

const MAX_FOUND_COUNT = 10;

/** @returns {string} */
const generateJobId = () => Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @returns {File | undefined} */
const getModule = () => (getInput("program").value ? undefined : getInput("module").files?.[0]);

/** Each file is one job, except that the files of a route are the layers of one map.
 * @param {string} program @returns {{name: string, content: Blob}[]} */
function listInputs(program) {
  const files = Array.from(getInput("input").files ?? []);
  if (program !== ROUTE_PROGRAM) return files.map((file) => ({ name: file.name, content: file }));
  const trip = readTrip();
  return [{ name: trip.name || files.map(({ name }) => name).join(" + "), content: new Blob([...files, trip.text]) }];
}

/** @returns {void} */
function submitFiles() {
  const [program, id] = [getInput("program").value, getInput("job-id").value.trim()];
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
  getElement("module-field").hidden = program !== "";
  getInput("module").required = program === "";
  getElement("trip").hidden = program !== ROUTE_PROGRAM;
  getElement("day-field").hidden = getElement("delivery-field").hidden = getElement("today").hidden = program !== SHEET_PROGRAM;
  const limit = formatLimit(program, getModule());
  showText("input-label", program === ROUTE_PROGRAM ? `Files with roads and floods, up to ${limit} together` : `Files, up to ${limit} each`);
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

/** Shows the job with the ID query, or else the sheets of today whose ID, name or site contains it.
 * @param {string} query @returns {Promise<void>} */
async function findJobs(query) {
  showText("lookup-state", "Searching…");
  try {
    const isJob = await requestJson(`/v1/jobs/${formatIdQuery(query)}`).then(() => true, (error) => error.status !== 404);
    const found = isJob ? [{ id: query }] : (await getSum("")).sheets.filter(({ id, name, sites = [] }) => matchesQuery([id, name, ...sites], query));
    for (const { id } of found.slice(0, MAX_FOUND_COUNT)) showJob(id);
    const summary = found.length > MAX_FOUND_COUNT ? `${MAX_FOUND_COUNT} of ${found.length} matching sheets are shown.` : "";
    showText("lookup-state", found.length > 0 ? summary : "No sheet of today has this name or site, and a job with this ID was never saved.");
  } catch (error) {
    showText("lookup-state", `Error: ${/** @type {Error} */ (error).message}`);
  }
}

/** @param {{builtin: {name: string, description: string, size: number}[]}} programs @returns {void} */
export function initializeJobs({ builtin }) {
  for (const { name, size } of builtin) programSizes.set(name, size);
  getElement("program").append(
    ...builtin.map(({ name, description }) => new Option(`${name}: ${description}`, name)),
    new Option("Your own WebAssembly module…", ""),
  );
  for (const id of ["program", "module"]) getElement(id).addEventListener("change", showProgramFields);
  showProgramFields();
  initializeTrip();
  getElement("input").addEventListener("change", () => showToday().catch(console.error));
  getElement("random-id").addEventListener("click", () => (getInput("job-id").value = generateJobId()));
  handleSubmit("submit-form", submitFiles);
  handleSubmit("lookup-form", () => findJobs(getInput("lookup-id").value.trim()));
  showToday().catch(console.error);
  restoreUploads();
}
