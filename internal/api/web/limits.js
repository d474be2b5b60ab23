// The largest input of each program, as the node reports it.
import { formatSize } from "./format.js";

const MAX_PAYLOAD_SIZE = 8 * 2 ** 20;

/** @type {Map<string, number>} */
export const programSizes = new Map();

/** @param {string} program @param {Blob} [module] @returns {number} */
const getMaxInputSize = (program, module) => Math.max(0, MAX_PAYLOAD_SIZE - (module?.size ?? programSizes.get(program) ?? 0));

/** @param {string} program @param {Blob} [module] @returns {string} */
export const formatLimit = (program, module) => formatSize(getMaxInputSize(program, module), Math.floor);

/** Throws if the node would refuse the upload for its size.
 * @param {import("./uploads.js").Upload} upload @returns {void} */
export function checkSize({ program, module, content, sharedSize = 0 }) {
  if (content && content.size + sharedSize > getMaxInputSize(program, module)) {
    throw new Error(`the input has ${formatSize(content.size + sharedSize)}; the limit for ${program || "this module"} is ${formatLimit(program, module)}. Send a smaller file.`);
  }
}
