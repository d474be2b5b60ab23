// The photos that this browser has sent, ranked by triage's estimate of water.
import { createContainer, createElement, getElement, showText } from "./dom.js";
import { createDownload, formatCsv, formatGpx } from "./download.js";

/** @typedef {{water_fraction?: number | null, unreliable_water_fraction?: number, blur: number, position?: {latitude: number, longitude: number} | null,
 *   warning?: string, thumbnail?: string}} Scores */
/** @typedef {{name: string, scores: Scores, preview?: Blob}} Photo */

const PAGE_SIZE = 20;
const PREVIEW_WIDTH = 640;
// BLUR_THRESHOLD of programs/triage. The outcomes of earlier releases have a water_fraction above it too.
const BLUR_THRESHOLD = 0.4;

/** @type {Photo[]} */
let ranking = [];
let missingCount = 0;
let shownCount = PAGE_SIZE;
/** @type {WeakMap<Photo, HTMLElement>} */
const cards = new WeakMap();

/** @param {Blob} photo @returns {Promise<Blob | undefined>} nothing if the browser cannot decode the photo */
export async function createPreview(photo) {
  const bitmap = await createImageBitmap(photo, { resizeWidth: PREVIEW_WIDTH }).catch(() => undefined);
  if (!bitmap) return undefined;
  const canvas = Object.assign(document.createElement("canvas"), { width: bitmap.width, height: bitmap.height });
  canvas.getContext("2d")?.drawImage(bitmap, 0, 0);
  bitmap.close();
  return new Promise((resolve) => canvas.toBlob((preview) => resolve(preview ?? undefined), "image/jpeg", 0.7));
}

/** @param {Scores} scores @returns {string} */
export function describeScores({ water_fraction: waterFraction, blur }) {
  if (blur >= BLUR_THRESHOLD) return "Blurred or without detail, so water is unknown";
  return typeof waterFraction !== "number" ? "Greyscale, so water is unknown" : `About ${Math.round(100 * waterFraction)}% water`;
}

/** A sharp greyscale photo ranks first, because only a person can judge it. Blurred ones rank last, the wettest first.
 * @param {{scores: Scores}} photo @returns {number} */
export function getPriority({ scores }) {
  return scores.blur >= BLUR_THRESHOLD ? (scores.unreliable_water_fraction ?? scores.water_fraction ?? 0) - 2 : scores.water_fraction ?? 2;
}

/** @param {Photo} photo @returns {HTMLElement[]} */
export function createPhoto({ name, scores, preview }) {
  const image = Object.assign(document.createElement("img"), { className: "preview", alt: name, hidden: !preview && !scores.thumbnail });
  if (!image.hidden) image.src = preview ? URL.createObjectURL(preview) : `data:image/jpeg;base64,${scores.thumbnail}`;
  image.addEventListener("load", () => URL.revokeObjectURL(image.src));
  const position = scores.position && `${scores.position.latitude.toFixed(5)}, ${scores.position.longitude.toFixed(5)}`;
  return [
    image,
    createContainer("p", "scores", [
      createElement("strong", describeScores(scores)),
      position ? Object.assign(createElement("a", position), { href: `geo:${position.replace(" ", "")}` }) : createElement("span", "No position"),
    ]),
    createElement("p", scores.warning ?? "", "hint"),
  ];
}

/** @returns {string[]} */
const formatRanking = () => formatCsv([
  ["rank", "file", "water_fraction", "blur", "latitude", "longitude"],
  ...ranking.map(({ name, scores }, index) => [index + 1, name, scores.water_fraction, scores.blur, scores.position?.latitude, scores.position?.longitude]),
]);

/** @returns {void} */
function renderRanking() {
  const blurredCount = ranking.filter(({ scores }) => scores.blur >= BLUR_THRESHOLD).length;
  const blurredNote = blurredCount > 0 ? `. The last ${blurredCount.toLocaleString()} could not be scored: blurred, or all one surface, which may be water.` : "";
  const missingNote = missingCount > 0 ? `. Missing, without a result: ${missingCount.toLocaleString()}` : "";
  showText("photo-count", ranking.length > 0 ? `Photos: ${ranking.length.toLocaleString()}, most water first${missingNote}${blurredNote}` : "No photos yet. Send them with the program triage.");
  getElement("photo-downloads").hidden = ranking.length === 0;
  getElement("more-photos").hidden = ranking.length <= shownCount;
  getElement("ranking").replaceChildren(...ranking.slice(0, shownCount).map((photo, index) => {
    const card = cards.get(photo) ?? createContainer("section", "card", [createElement("h2", ""), ...createPhoto(photo)]);
    cards.set(photo, card);
    card.children[0].textContent = `${index + 1}. ${photo.name}`;
    return card;
  }));
}

/** @param {Photo[]} photos @param {number} unscoredCount of the others that this browser has sent @returns {void} */
export function showPhotos(photos, unscoredCount) {
  missingCount = unscoredCount;
  ranking = photos.sort((left, right) => getPriority(right) - getPriority(left));
  renderRanking();
}

/** @returns {void} */
export function initializePhotos() {
  const listWaypoints = () => ranking.flatMap(({ name, scores }) => (scores.position ? [{ ...scores.position, name: `${name}: ${describeScores(scores)}` }] : []));
  getElement("photo-downloads").append(
    createDownload("Download CSV", "photo-ranking", "csv", formatRanking),
    createDownload("GPX", "photo-positions", "gpx", () => [formatGpx("", listWaypoints(), [])]),
  );
  getElement("more-photos").addEventListener("click", () => {
    shownCount += PAGE_SIZE;
    renderRanking();
  });
}
