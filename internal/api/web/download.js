// Files that the page offers for download.
import { createButton } from "./dom.js";

/** @typedef {{latitude: number, longitude: number, name?: string}} Waypoint */

const GPX_NAMESPACE = "http://www.topografix.com/GPX/1/1";
const URL_LIFETIME_MS = 60_000;
const MEDIA_TYPES = {
  csv: "text/csv", json: "application/json", geojson: "application/geo+json", gpx: "application/gpx+xml", txt: "text/plain", bin: "application/octet-stream",
};

/** @param {string} name of a file, or a job ID @returns {string} a file name without an extension */
export const getStem = (name) => name.replace(/\.[a-z]\w{0,6}$/i, "").replace(/[^\p{L}\p{M}\p{N}._-]+/gu, "-").slice(0, 80);

/** @param {string} label @param {string | (() => string)} stem @param {keyof MEDIA_TYPES} extension @param {() => BlobPart[]} createContent @returns {HTMLElement} */
export function createDownload(label, stem, extension, createContent) {
  return createButton(label, () => {
    const href = URL.createObjectURL(new Blob(createContent(), { type: MEDIA_TYPES[extension] }));
    Object.assign(document.createElement("a"), { href, download: `${typeof stem === "string" ? stem : stem()}.${extension}` }).click();
    setTimeout(() => URL.revokeObjectURL(href), URL_LIFETIME_MS);
  });
}

/** Puts an apostrophe wherever a spreadsheet could start a formula, as the node does.
 * @param {string} text @returns {string} */
function formatCell(text) {
  return /^-?[\d.]*$/.test(text) ? text : `"${text.replace(/((?:^|[;\t\r\n])[ "]*)([=+\-@＝＋－＠])/g, "$1'$2").replaceAll('"', '""')}"`;
}

/** Starts with a byte-order mark, without which Excel does not read UTF-8.
 * @param {(string | number | null | undefined)[][]} rows @returns {string[]} */
export const formatCsv = (rows) => ["\ufeff", ...rows.map((row) => `${row.map((cell) => formatCell(String(cell ?? ""))).join(",")}\n`)];

/** @param {string} name of the track @param {Waypoint[]} waypoints @param {Waypoint[][]} trackSegments @returns {string} GPX 1.1 */
export function formatGpx(name, waypoints, trackSegments) {
  const gpx = document.implementation.createDocument(GPX_NAMESPACE, "gpx");
  /** @param {Element} parent @param {string} tag @param {string} [text] @returns {Element} */
  const addChild = (parent, tag, text = "") => (
    parent.appendChild(Object.assign(gpx.createElementNS(GPX_NAMESPACE, tag), { textContent: text.replace(/\p{Cc}/gu, " ") })));
  /** @param {Element} parent @param {string} tag @param {Waypoint} point @returns {void} */
  const addPoint = (parent, tag, point) => {
    const element = addChild(parent, tag);
    element.setAttribute("lat", point.latitude.toFixed(7));
    element.setAttribute("lon", point.longitude.toFixed(7));
    if (point.name) addChild(element, "name", point.name);
  };
  gpx.documentElement.setAttribute("version", "1.1");
  gpx.documentElement.setAttribute("creator", "Ceres");
  for (const point of waypoints) addPoint(gpx.documentElement, "wpt", point);
  if (trackSegments.length > 0) {
    const track = addChild(gpx.documentElement, "trk");
    addChild(track, "name", name);
    for (const points of trackSegments) {
      const segment = addChild(track, "trkseg");
      for (const point of points) addPoint(segment, "trkpt", point);
    }
  }
  return `<?xml version="1.0" encoding="UTF-8"?>\n${new XMLSerializer().serializeToString(gpx)}\n`;
}
