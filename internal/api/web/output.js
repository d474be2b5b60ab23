// A job's output in the form that suits it: a table, a photo, a route or text.
import { formatIdQuery, requestJson, sendRequest } from "./api.js";
import { createElement, createTable } from "./dom.js";
import { createDownload, formatCsv, getStem } from "./download.js";
import { formatSize } from "./format.js";
import { createMapWarning, loadMaps } from "./maps.js";
import { createPhoto } from "./photos.js";
import { createRoute } from "./route.js";
import { formatQuantity } from "./sheet.js";
import { builtinDigests, PHOTO_PROGRAM } from "./transfer.js";

/** @typedef {import("./uploads.js").Upload} Upload */
/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {import("./photos.js").Scores & {features?: {properties?: import("./route.js").RouteProperties}[]}} KnownOutput */

const MAX_PREVIEW_SIZE = 64 * 2 ** 10;
const MAX_TABLE_ROWS = 200;

/** @param {string} text @returns {KnownOutput | undefined} */
function parseObject(text) {
  try {
    return text.startsWith("{") ? JSON.parse(text) : undefined;
  } catch {
    return undefined;
  }
}

/** @param {import("./api.js").Total[]} totals @param {string} stem @returns {Element[]} */
function createTally(totals, stem) {
  const rows = totals.slice(0, MAX_TABLE_ROWS).map(({ site, item, quantity, unit }) => [`${site}, ${item}`, formatQuantity(quantity, unit)]);
  return [
    createTable(["Item", "Total"], rows),
    createElement("p", totals.length > rows.length ? `The download has ${totals.length - rows.length} more rows.` : "", "hint"),
    createDownload("Download CSV", `${stem}-totals`, "csv", () => formatCsv([
      ["site", "item", "quantity", "unit"], ...totals.map(({ site, item, quantity, unit }) => [site, item, quantity, unit]),
    ])),
  ];
}

/** @param {Upload} upload @param {Sheet} result @returns {Promise<Element[]>} */
async function createOutput(upload, { id, name, totals, reason = "" }) {
  const stem = getStem(upload.name || name || id);
  if (totals) return createTally(totals, stem);
  const output = await (await sendRequest(`/v1/jobs//output${formatIdQuery(id)}`)).blob();
  const text = await output.text();
  const object = parseObject(text);
  const route = object?.features?.[0]?.properties;
  /** @type {import("./api.js").Job} */
  const { spec, outcome, origin } = await requestJson(`/v1/jobs/${formatIdQuery(id)}`);
  if (route?.flooded_segment_count !== undefined) {
    const [warning, layers] = await Promise.all([createMapWarning(spec), loadMaps(spec, upload.content).catch(console.error)]);
    return [warning, ...createRoute(text, route, stem, layers ?? [], origin?.time)];
  }
  if (object && builtinDigests[PHOTO_PROGRAM].includes(spec.program)) {
    return [...createPhoto(upload.photo ?? { name: stem, scores: object }), createDownload("Download JSON", `${stem}-triage`, "json", () => [output])];
  }
  const stderr = outcome?.stderr ?? "";
  const isText = !/[\0\uFFFD]/.test(text);
  const preview = text.length > MAX_PREVIEW_SIZE ? `${text.slice(0, MAX_PREVIEW_SIZE)}\n… (truncated; download the rest)` : text;
  const textExtension = object ? "json" : "txt";
  return [
    ...[reason.includes(stderr) ? "" : stderr, isText ? preview : ""].filter(Boolean).map((part) => createElement("pre", part)),
    output.size === 0
      ? createElement("p", "No output.", "hint")
      : createDownload(`Download ${formatSize(output.size)}`, `${stem}-output`, isText ? textExtension : "bin", () => [output]),
  ];
}

/** Loads the output when it is first opened.
 * @param {Upload} upload @param {Sheet} result @param {boolean} isOpen @returns {HTMLElement} */
export function createOutputDetails(upload, result, isOpen) {
  const details = document.createElement("details");
  const summary = createElement("summary", "Result");
  details.append(summary);
  details.addEventListener("toggle", async () => {
    if (!details.open || details.querySelector("button")) return;
    details.replaceChildren(summary, ...(await createOutput(upload, result).catch((error) => [createElement("p", error.message, "notice error")])));
  });
  return Object.assign(details, { open: isOpen });
}
