// The files that are published for all jobs: choosing them and publishing one.
import { generateId, requestJson, sendBlob } from "./api.js";
import { createContainer, createElement, getElement, getInput, handleSubmit, showText } from "./dom.js";
import { describeSender, formatSize } from "./format.js";
import { isRecent, MAX_AGE_MS } from "./freshness.js";
import { rewordMapError } from "./trip.js";

/** @typedef {{name: string, kind: string, role: string, digest: string, compiled_digest?: string, size: number, version: number, origin?: import("./api.js").JobOrigin, notices?: string[]}} SharedFile */
/** @typedef {{name: string, message: string, versions: SharedFile[]}} SharedConflict */

const REQUEST_TIMEOUT_MS = 5000;

/** @type {SharedFile[]} as of the last refresh */
export let sharedFiles = [];
/** @type {SharedConflict[]} as of the last refresh */
let conflicts = [];
/** @type {Map<string, boolean>} the user's choices by name, for the selected program */
const choices = new Map();
let selectsMaps = false;
/** @type {number | undefined} of sharedFiles */
let readTime;
/** Changes with the form, so that pressing Publish again after an error publishes once. */
let publicationId = generateId();

/** @returns {boolean} */
export const isListCurrent = () => isRecent(readTime, MAX_AGE_MS.maps);

/** @typedef {{choices: Map<string, boolean>, selectsMaps: boolean}} InputSelection */

/** @returns {InputSelection} */
export const copySelection = () => ({ choices: new Map(choices), selectsMaps });

/** A route uses every road layer unless the user says otherwise. The node adds the closures.
 * @param {SharedFile} file @param {InputSelection} [selection] @returns {boolean} */
const isSelected = (file, selection = { choices, selectsMaps }) => selection.choices.get(file.name) ?? (selection.selectsMaps && file.role === "roads");

/** @returns {SharedFile[]} */
const listInputs = () => sharedFiles.filter(({ kind }) => kind === "input");

/** A road layer may have closed roads, so a route that omits one with a conflict must fail, not go on without it.
 * @param {InputSelection} selection @returns {string[]} */
export const listConflictingMaps = (selection) =>
  conflicts.filter(({ versions }) => selection.selectsMaps && versions.some(({ role }) => role === "roads")).map(({ name }) => name);

/** @param {InputSelection} selection @returns {SharedFile[]} */
export const listSelectedInputs = (selection) => listInputs().filter((file) => isSelected(file, selection));

/** @returns {void} */
function renderChoices() {
  getElement("shared-list").replaceChildren(...listInputs().map((file) => {
    const isImplied = selectsMaps && file.role === "closures";
    const checkbox = Object.assign(document.createElement("input"), { type: "checkbox", value: file.name, checked: isImplied || isSelected(file), disabled: isImplied });
    checkbox.addEventListener("change", () => choices.set(file.name, checkbox.checked));
    const details = [file.role, formatSize(file.size), ...(file.origin ? [describeSender(file.origin)] : [])].join(" · ");
    return createContainer("label", "switch", [checkbox, createContainer("span", "", [createElement("span", file.name), createElement("small", details)])]);
  }));
}

/** @param {boolean} isRoute @returns {void} */
export function resetChoices(isRoute) {
  selectsMaps = isRoute;
  choices.clear();
  renderChoices();
}

/** Keeps the last list if the mesh does not answer.
 * @returns {Promise<void>} */
export async function refreshSharedFiles() {
  const startTime = Date.now();
  try {
    /** @type {{files: SharedFile[], conflicts?: SharedConflict[]}} */
    const { files, conflicts: latestConflicts = [] } = await requestJson("/v1/shared", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (isRecent(readTime, Date.now() - startTime)) return; // a later request has finished first
    readTime = startTime;
    conflicts = latestConflicts;
    showText("shared-error", conflicts.map(({ name }) => `Two versions of ${name} compete since the mesh was split. Publish the right one.`).join(" "));
    if (JSON.stringify(files) === JSON.stringify(sharedFiles)) return;
    sharedFiles = files;
    renderChoices();
  } catch {
    readTime = undefined;
    showText("shared-error", "The list of published files cannot be read now, so it may lack some.");
  }
}

/** @param {SharedFile} file @returns {string} */
const describeVersion = ({ version, origin }) => `version ${version}${origin ? ` (${describeSender(origin)})` : ""}`;

/** Replaces only the versions that the user has confirmed. The node refuses any that was published since.
 * @returns {Promise<void>} */
async function publishFile() {
  const [name, file] = [getInput("publish-name").value, /** @type {File} */ (getInput("publish-file").files?.[0])];
  await refreshSharedFiles();
  const replaced = [...sharedFiles, ...conflicts.flatMap(({ versions }) => versions)].filter((published) => published.name === name);
  const loss = replaced.some(({ role }) => role === "closures") ? " Routes then no longer avoid its closures." : "";
  if (replaced.length > 0 && !confirm(`${file.name} replaces ${replaced.map(describeVersion).join(" and ")} of ${name}, for everyone.${loss}`)) return;
  const query = new URLSearchParams({ file: file.name, role: getInput("publish-role").value, request_id: publicationId, replaces: "none" });
  for (const { digest } of replaced) query.append("replaces", digest);
  for (const option of ["ignore", "closes"]) {
    for (const answer of getInput(`publish-${option}`).value.split("\n").filter((line) => line.trim())) query.append(option, answer.trim());
  }
  const showFraction = (/** @type {number} */ fraction) => showText("publish-state", `Sending ${file.name}: ${Math.floor(100 * fraction)}%`, "notice");
  /** @type {SharedFile} */
  const { version, notices = [] } = await sendBlob("PUT", `/v1/shared/${name}?${query}`, file, showFraction);
  await refreshSharedFiles();
  if (version === 0 || sharedFiles.some((published) => published.name === name && published.version > version)) {
    showText("publish-state", `${file.name} was published as ${name}, and a later version has replaced it.`, "notice warning");
  } else {
    showText("publish-state", [`${file.name} is published as version ${version} of ${name}`, ...notices].join("; ") + ".", "notice ok");
  }
  for (const field of ["file", "ignore", "closes"]) getInput(`publish-${field}`).value = "";
}

/** @returns {void} */
export function initializeShared() {
  getElement("publish-form").addEventListener("change", () => (publicationId = generateId()));
  handleSubmit("publish-form", () => publishFile().catch((error) => showText("publish-state", `Error: ${rewordMapError(error.message)}`, "notice error")));
}
