// The forms that submit and find jobs.
import { formatIdQuery, requestJson } from "./api.js";
import { getElement, getInput, handleSubmit, showText } from "./dom.js";
import { getSum, matchesQuery } from "./sum.js";
import { SHEET_PROGRAM } from "./transfer.js";
import { addUpload, restoreUploads } from "./uploads.js";

const MAX_FOUND_COUNT = 10;

/** @returns {string} */
const generateJobId = () => Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @returns {void} */
function submitFiles() {
  const program = getInput("program").value;
  const files = Array.from(getInput("input").files ?? []);
  const id = getInput("job-id").value.trim();
  showText("form-error", id && files.length > 1 ? `A job ID names one job, but ${files.length} files are selected.` : "");
  if (id && files.length > 1) return;
  const answers = { day: getInput("day").value, add: String(getInput("delivery").checked) };
  for (const file of files) {
    addUpload({ program, id, answers: { ...answers } }, file, program ? undefined : getInput("module").files?.[0]);
  }
  for (const field of ["input", "job-id", "day"]) getInput(field).value = "";
  getInput("delivery").checked = false;
}

/** @returns {void} */
function showProgramFields() {
  const program = getInput("program").value;
  getElement("module-field").hidden = program !== "";
  getInput("module").required = program === "";
  getElement("day-field").hidden = getElement("delivery-field").hidden = getElement("today").hidden = program !== SHEET_PROGRAM;
}

/** The node chooses the day, because phones differ in their time zones and clocks. @returns {Promise<void>} */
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

/** @param {{name: string, description: string}[]} builtinPrograms @returns {void} */
export function initializeJobs(builtinPrograms) {
  getElement("program").append(
    ...builtinPrograms.map(({ name, description }) => new Option(`${name}: ${description}`, name)),
    new Option("Your own WebAssembly module…", ""),
  );
  getElement("program").addEventListener("change", showProgramFields);
  getElement("input").addEventListener("change", () => showToday().catch(console.error));
  getElement("random-id").addEventListener("click", () => (getInput("job-id").value = generateJobId()));
  handleSubmit("submit-form", submitFiles);
  handleSubmit("lookup-form", () => findJobs(getInput("lookup-id").value.trim()));
  showToday().catch(console.error);
  restoreUploads();
}
