// The files that are published for all jobs: choosing them, publishing one and reading one.
import { requestJson, sendBlob, sendRequest } from "./api.js";
import { createContainer, createElement, getElement, getInput, handleSubmit, showText } from "./dom.js";
import { describeSender, formatSize } from "./format.js";

/** @typedef {{name: string, kind: string, digest: string, size: number, version: number, origin?: import("./api.js").JobOrigin}} SharedFile */

const MAP_NAME = /road|flood|\.(osm|xml|(geo)?json)$/i;

/** @type {SharedFile[]} as of the last refresh */
export let sharedFiles = [];
/** @type {Map<string, boolean>} the user's choices by name, for the selected program */
const choices = new Map();
let selectsMaps = false;

/** @param {SharedFile} file @returns {boolean} */
export const isMap = ({ name, kind, origin }) => kind === "input" && [name, origin?.file ?? ""].some((text) => MAP_NAME.test(text));

/** A route uses every map unless the user says otherwise, because one that omits a flood layer is unsafe.
 * @param {SharedFile} file @returns {boolean} */
const isSelected = (file) => choices.get(file.name) ?? (selectsMaps && isMap(file));

/** @returns {SharedFile[]} */
const listInputs = () => sharedFiles.filter(({ kind }) => kind === "input");

/** @returns {SharedFile[]} */
export const listSelectedInputs = () => listInputs().filter(isSelected);

/** @returns {void} */
function renderChoices() {
  getElement("shared-list").replaceChildren(...listInputs().map((file) => {
    const checkbox = Object.assign(document.createElement("input"), { type: "checkbox", value: file.name, checked: isSelected(file) });
    checkbox.addEventListener("change", () => choices.set(file.name, checkbox.checked));
    const details = [formatSize(file.size), ...(file.origin ? [describeSender(file.origin)] : [])].join(" · ");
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
  try {
    /** @type {{files: SharedFile[]}} */
    const { files } = await requestJson("/v1/shared", { signal: AbortSignal.timeout(5000) });
    showText("shared-error", "");
    if (JSON.stringify(files) === JSON.stringify(sharedFiles)) return;
    sharedFiles = files;
    renderChoices();
  } catch {
    showText("shared-error", "The list of published files cannot be read now, so it may lack some.");
  }
}

/** @param {string} digest @returns {Promise<Blob>} */
export const readSharedFile = async (digest) => (await sendRequest(`/v1/shared/${digest}`)).blob();

/** @returns {Promise<void>} */
async function publishFile() {
  const [name, file] = [getInput("publish-name").value, /** @type {File} */ (getInput("publish-file").files?.[0])];
  await refreshSharedFiles();
  if (sharedFiles.some((published) => published.name === name) && !confirm(`${file.name} replaces ${name}, for everyone.`)) return;
  const showFraction = (/** @type {number} */ fraction) => showText("publish-state", `Sending ${file.name}: ${Math.floor(100 * fraction)}%`, "notice");
  /** @type {SharedFile} */
  const { version } = await sendBlob("PUT", `/v1/shared/${name}?${new URLSearchParams({ file: file.name, request_id: crypto.getRandomValues(new Uint32Array(4)).join("-") })}`, file, showFraction);
  await refreshSharedFiles();
  showText("publish-state", `${file.name} is published as version ${version} of ${name}.`, "notice ok");
  getInput("publish-file").value = "";
}

/** @returns {void} */
export function initializeShared() {
  handleSubmit("publish-form", () => publishFile().catch((error) => showText("publish-state", `Error: ${error.message}`, "notice error")));
}
