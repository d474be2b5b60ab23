// The maps on which a route was planned.
import { createElement } from "./dom.js";
import { loadShapes } from "./geodata.js";
import { isMap, readSharedFile, refreshSharedFiles, sharedFiles } from "./shared.js";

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

/** @param {Spec} spec @returns {Promise<HTMLElement[]>} */
export async function createMapWarnings({ shared = [] }) {
  await refreshSharedFiles();
  const names = sharedFiles.filter((file) => isMap(file) && !shared.some(({ digest }) => digest === file.digest)).map(({ name }) => name);
  return names.length > 0 ? [createElement("p", `This route was planned without the latest published version of: ${names.join(", ")}.`, "notice warning")] : [];
}
