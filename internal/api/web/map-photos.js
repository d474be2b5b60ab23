// The photos that any device has sent to triage, ranked, with the thumbnails from their outputs.
import { formatIdQuery, requestJson } from "./api.js";
import { createButton, createContainer, createElement, getElement, getInput, showText } from "./dom.js";
import { describeSender } from "./format.js";
import { createLimiter } from "./limiter.js";
import { describeScores, getPriority } from "./photos.js";

/** @typedef {{id: string, origin?: import("./api.js").JobOrigin, scores: import("./photos.js").Scores}} ListedPhoto */
/** @typedef {{version: string, photos: ListedPhoto[], pending_count: number, failed_count: number, failed_shard_count: number}} PhotoList */

const PAGE_SIZE = 10;
const REQUEST_TIMEOUT_MS = 30_000;
const RETRY_DELAY_MS = 5000;

/** @type {ListedPhoto[]} */
let ranking = [];
let [version, shownCount] = ["", PAGE_SIZE];
/** @type {Map<string, HTMLElement>} the shown ones by job ID */
let rows = new Map();
/** @type {Set<string>} */
const flights = new Set();
const scheduleRead = createLimiter(2);
/** @type {{onChange: (photos: ListedPhoto[]) => void, onSelect: (photo: ListedPhoto) => void}} */
let listeners;

/** @param {ListedPhoto} photo @returns {string} */
export const getPhotoName = ({ id, origin }) => origin?.file || id;

/** A photo of an earlier release has no thumbnail.
 * @param {ListedPhoto} photo @returns {HTMLImageElement} */
export function createThumbnail(photo) {
  const image = Object.assign(document.createElement("img"), { alt: "" });
  const load = () => scheduleRead(async () => {
    const { thumbnail } = await requestJson(`/v1/jobs//output${formatIdQuery(photo.id)}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (thumbnail) Object.assign(image, { src: `data:image/jpeg;base64,${thumbnail}`, alt: getPhotoName(photo) });
  }).catch(() => void setTimeout(() => image.isConnected && load(), RETRY_DELAY_MS));
  load();
  return image;
}

/** @param {ListedPhoto} photo @returns {HTMLElement} */
function createRow(photo) {
  const { origin, scores } = photo;
  return createContainer("div", "ranked-photo", [
    createThumbnail(photo),
    createContainer("div", "", [createElement("strong", ""), createElement("span", describeScores(scores)), createElement("small", origin ? describeSender(origin) : "")]),
    scores.position ? createButton("Show", () => listeners.onSelect(photo)) : createElement("small", scores.warning ?? "No position"),
  ]);
}

/** @returns {void} */
function renderRanking() {
  rows = new Map(ranking.slice(0, shownCount).map((photo, index) => {
    const row = rows.get(photo.id) ?? createRow(photo);
    row.getElementsByTagName("strong")[0].textContent = `${index + 1}. ${getPhotoName(photo)}`;
    return [photo.id, row];
  }));
  getElement("map-ranking").replaceChildren(...rows.values());
  getElement("map-more-photos").hidden = ranking.length <= shownCount;
}

/** @param {ListedPhoto[]} photos @param {string} listedVersion @returns {void} */
function setPhotos(photos, listedVersion) {
  [ranking, version] = [photos.sort((left, right) => getPriority(right) - getPriority(left)), listedVersion];
  const knownCount = flights.size;
  for (const { id } of photos) if (id.includes("/")) flights.add(id.slice(0, id.lastIndexOf("/") + 1));
  if (flights.size > knownCount) getElement("map-flights").replaceChildren(...[...flights].sort().reverse().map((flight) => new Option(flight)));
  renderRanking();
  listeners.onChange(ranking);
}

/** @param {PhotoList} list @returns {string} */
function describeList({ pending_count: pendingCount, failed_count: failedCount, failed_shard_count: failedShardCount }) {
  return [
    ranking.length > 0 ? `Photos: ${ranking.length.toLocaleString()}, most water first. A low estimate does not show that a place is dry.` : "No photos yet.",
    ...(pendingCount > 0 ? [`Still to come: ${pendingCount.toLocaleString()}.`] : []),
    ...(failedCount > 0 ? [`Unreadable: ${failedCount.toLocaleString()}.`] : []),
    ...(failedShardCount > 0 ? ["Some devices do not answer, so photos may be missing."] : []),
  ].join(" ");
}

/** Each listing asks the whole mesh, so there is none while the section is closed.
 * @returns {Promise<void>} */
export async function refreshMapPhotos() {
  const getPrefix = () => (!getElement("map").hidden && getElement("map-photos").hasAttribute("open") ? getInput("map-flight").value.trim() : undefined);
  const prefix = getPrefix();
  if (prefix === undefined) return;
  try {
    const knownVersion = version;
    /** @type {PhotoList} */
    const list = await requestJson(`/v1/photos?${new URLSearchParams({ prefix, known_version: knownVersion })}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (prefix !== getPrefix()) return;
    if (list.version !== knownVersion && list.version !== version) setPhotos(list.photos, list.version);
    showText("map-photo-state", describeList(list), "hint");
  } catch (error) {
    const { status, message } = /** @type {import("./api.js").ApiError} */ (error);
    showText("map-photo-state", `${status === 403 ? "No photos" : "The photos cannot be listed now, so new ones are missing"}: ${message}.`, "notice warning");
  }
}

/** @param {typeof listeners} photoListeners @returns {void} */
export function initializeMapPhotos(photoListeners) {
  listeners = photoListeners;
  const restart = () => {
    shownCount = PAGE_SIZE;
    setPhotos([], "");
    showText("map-photo-state", "Loading…", "hint");
    refreshMapPhotos();
  };
  getElement("map-photos").addEventListener("toggle", restart);
  getElement("map-flight").addEventListener("change", restart);
  getElement("map-more-photos").addEventListener("click", () => {
    shownCount += PAGE_SIZE;
    renderRanking();
  });
}
