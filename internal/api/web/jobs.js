// The forms that submit and find jobs.
import { requestJson } from "./api.js";
import { getElement, getInput, handleSubmit, showText } from "./dom.js";
import { SHEET_PROGRAM } from "./transfer.js";
import { addUpload, restoreUploads } from "./uploads.js";

/** @returns {string} */
const generateJobId = () => Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @returns {void} */
function submitFiles() {
  const program = getInput("program").value;
  const files = Array.from(getInput("input").files ?? []);
  const id = getInput("job-id").value.trim();
  showText("form-error", id && files.length > 1 ? `A job ID names one job, but ${files.length} files are selected.` : "");
  if (id && files.length > 1) return;
  for (const file of files) {
    addUpload({ program, id, answers: { day: getInput("day").value } }, file, program ? undefined : getInput("module").files?.[0]);
  }
  for (const field of ["input", "job-id", "day"]) getInput(field).value = "";
}

/** @returns {void} */
function showProgramFields() {
  const program = getInput("program").value;
  getElement("module-field").hidden = program !== "";
  getInput("module").required = program === "";
  getElement("day-field").hidden = getElement("today").hidden = program !== SHEET_PROGRAM;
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
  handleSubmit("lookup-form", () => showJob(getInput("lookup-id").value.trim()));
  showToday().catch(console.error);
  restoreUploads();
}
