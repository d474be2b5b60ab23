// The maps on which a route was planned.
import { createElement, getElement, setText } from "./dom.js";
import { loadShapes } from "./geodata.js";
import { isListCurrent, isMap, readSharedFile, refreshMaps, sharedFiles } from "./shared.js";

/** @typedef {import("./geodata.js").Shape} Shape */
/** @typedef {import("./api.js").Job["spec"]} Spec */

/** @type {Map<string, Shape[]>} the shared inputs of the last route by digest, which the next one probably uses too */
let cachedShapes = new Map();

/** @param {Spec} spec @param {Blob} [input] the job's own @returns {Promise<Shape[]>} nothing if a layer is missing, which would hide its floods */
export async function loadMaps({ shared = [], input_size: inputSize }, input = new Blob()) {
  if (input.size !== inputSize) return [];
  const layers = await Promise.all(shared.map(async ({ digest }) => cachedShapes.get(digest) ?? loadShapes(await readSharedFile(digest))));
  cachedShapes = new Map(shared.map(({ digest }, index) => [digest, layers[index]]));
  return [...layers, await loadShapes(input)].flat();
}

/** @returns {NodeListOf<HTMLElement>} those of the routes whose results are open */
const listWarnings = () => document.querySelectorAll("details[open] .map-warning");

/** @param {HTMLElement} warning @returns {void} */
function updateWarning(warning) {
  const names = sharedFiles.filter((file) => isMap(file) && !warning.dataset.digests?.includes(file.digest)).map(({ name }) => name);
  setText(warning, [
    ...(names.length > 0 ? [`This route was planned without the latest published version of: ${names.join(", ")}.`] : []),
    ...(isListCurrent() ? [] : ["The published maps cannot be checked now, so this route may cross a new flood or closure."]),
  ].join(" "));
}

/** @param {Spec} spec @returns {Promise<HTMLElement>} an element that showMapWarnings keeps current */
export async function createMapWarning({ shared = [] }) {
  const warning = Object.assign(createElement("p", "", "notice warning map-warning"), { role: "status" });
  warning.dataset.digests = shared.map(({ digest }) => digest).join(" ");
  await refreshMaps();
  updateWarning(warning);
  return warning;
}

/** @returns {void} */
export const showMapWarnings = () => listWarnings().forEach(updateWarning);

/** @returns {Promise<void>} */
export async function refreshMapWarnings() {
  if (getElement("send").hidden || listWarnings().length === 0) return;
  await refreshMaps(true);
  showMapWarnings();
}
