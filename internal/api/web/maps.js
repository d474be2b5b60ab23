// The maps on which a route was planned.
import { requestJson } from "./api.js";
import { createElement, getElement, setText } from "./dom.js";
import { loadLayer } from "./geodata.js";
import { loadSharedLayer } from "./map-store.js";
import { isListCurrent, refreshSharedFiles, sharedFiles } from "./shared.js";

/** @typedef {import("./api.js").Job["spec"]} Spec */

const REQUEST_TIMEOUT_MS = 5000;

/** @type {string | undefined} the version of the closures, unless the last refresh has failed */
let closureVersion;

/** @param {Spec} spec @param {Blob} [input] the job's own
 * @returns {Promise<import("./geodata.js").Layer[]>} nothing if a layer is missing, which would hide its floods */
export async function loadMaps({ shared = [], input_size: inputSize }, input = new Blob()) {
  return input.size === inputSize ? Promise.all([...shared.map(({ digest }) => loadSharedLayer(digest)), loadLayer(input)]) : [];
}

/** @returns {NodeListOf<HTMLElement>} those of the routes whose results are open */
const listWarnings = () => document.querySelectorAll("details[open] .map-warning");

/** @returns {Promise<void>} */
async function refreshMaps() {
  const closures = requestJson("/v1/closures?brief=true", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  [closureVersion] = await Promise.all([closures.then(({ version }) => version, () => undefined), refreshSharedFiles()]);
}

/** @param {HTMLElement} warning @returns {void} */
function updateWarning(warning) {
  const names = sharedFiles.filter(({ role, digest, compiled_digest: compiledDigest = digest }) =>
    role === "roads" && ![digest, compiledDigest].some((used) => warning.dataset.digests?.includes(used))).map(({ name }) => name);
  const usedVersion = warning.dataset.closures === "off" ? "none" : warning.dataset.closures;
  setText(warning, [
    ...(names.length > 0 ? [`This route was planned without the latest published version of: ${names.join(", ")}.`] : []),
    ...(closureVersion && closureVersion !== usedVersion ? ["This route was planned without the latest closures. Plan it again."] : []),
    ...(isListCurrent() && closureVersion ? [] : ["The published maps cannot be checked now, so this route may cross a new flood or closure."]),
  ].join(" "));
}

/** @param {Spec} spec @returns {Promise<HTMLElement>} an element that showMapWarnings keeps current */
export async function createMapWarning({ shared = [], environment = {} }) {
  const warning = Object.assign(createElement("p", "", "notice warning map-warning"), { role: "status" });
  warning.dataset.digests = shared.map(({ digest }) => digest).join(" ");
  warning.dataset.closures = environment.CERES_CLOSURES ?? "none";
  await refreshMaps();
  updateWarning(warning);
  return warning;
}

/** @returns {void} */
export const showMapWarnings = () => listWarnings().forEach(updateWarning);

/** @returns {Promise<void>} */
export async function refreshMapWarnings() {
  if (getElement("send").hidden || listWarnings().length === 0) return;
  await refreshMaps();
  showMapWarnings();
}
