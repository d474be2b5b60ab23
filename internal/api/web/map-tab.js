// The Map tab: it keeps the roads and closures current, and lists the closures.
import { requestJson, sendRequest } from "./api.js";
import { createButton, createContainer, createElement, getElement, showText } from "./dom.js";
import { describeSender } from "./format.js";
import { isRecent, MAX_AGE_MS } from "./freshness.js";
import { MapCanvas } from "./map-canvas.js";
import { createThumbnail, getPhotoName, initializeMapPhotos } from "./map-photos.js";
import { checkQueuedReports, initializeReports } from "./map-reports.js";
import { formatPosition, initializeSelection, selectPosition } from "./map-selection.js";
import { loadSharedLayer } from "./map-store.js";

/** @typedef {import("./map-reports.js").Closure} Closure */
/** @typedef {import("./shared.js").SharedFile} SharedFile */
/** @typedef {{version?: string, problem?: string, outdated?: boolean, reports: Closure[], layers: SharedFile[], roads: SharedFile[]}} ClosureList */
/** @typedef {import("./map-photos.js").ListedPhoto} ListedPhoto */

const STORAGE_KEY = "ceres-map";
const REFRESH_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 8000;
const MAX_LISTED_COUNT = 100;
// A drone's photo shows about this much ground around its position.
const PHOTO_RADIUS_METRES = 50;
const MAX_NOTE_NAME_LENGTH = 45;

/** @type {MapCanvas} */
let map;
/** The list that is drawn, and when it was last known to be current.
 * @type {{list: ClosureList, time: number} | undefined} */
let shown;
/** @type {number | undefined} */
let refreshTime;
let isRefreshing = false;
let waitingIds = "";

/** @param {Closure} closure @returns {import("./geodata.js").Position} */
const getCentre = ({ bbox }) => [(bbox[0] + bbox[2]) / 2, (bbox[1] + bbox[3]) / 2];

/** @param {Closure} closure @param {string} title @returns {Promise<void>} */
async function reopenClosure({ id }, title) {
  if (!confirm(`Reopen ${title}? Every route may then use it, unless another report closes it.`)) return;
  await sendRequest(`/v1/closures/reopenings?id=${id}`, { method: "POST" }).catch((error) => alert(error.status === 403
    ? `Only the operator of a node may reopen a road. Ask them to reopen closure ${id}.`
    : `${title} may still be closed: ${error.message}.`));
  await refreshMap(true);
}

/** @param {Closure} closure @returns {HTMLElement} */
function createClosureRow(closure) {
  const title = closure.blocked_roads?.join(", ") || formatPosition(getCentre(closure));
  const show = createButton(closure.note ? `${title}: ${closure.note}` : title, () => {
    map.showPosition(getCentre(closure));
    getElement("map").scrollIntoView();
  });
  const details = createElement("small", closure.state === "queued" ? "Queued on this node, and not saved" : closure.origin ? describeSender(closure.origin) : "");
  return createContainer("li", "", [show, ...(closure.state === "queued" ? [] : [createButton("Reopen", () => reopenClosure(closure, title))]), details]);
}

/** @param {ClosureList} list @returns {void} */
function renderClosures({ reports, layers }) {
  const hiddenNote = reports.length > MAX_LISTED_COUNT ? `; the latest ${MAX_LISTED_COUNT} are listed` : "";
  showText("closure-count", reports.length + layers.length > 0 ? `Reported closures: ${reports.length.toLocaleString()}${hiddenNote}` : "No closure is reported.");
  getElement("closure-list").replaceChildren(
    ...reports.slice(-MAX_LISTED_COUNT).reverse().map(createClosureRow),
    ...layers.map(({ name, origin }) => createContainer("li", "", [createElement("span", `Published layer ${name}`), createElement("small", origin ? describeSender(origin) : "")])),
  );
  map.setMarkers("queued", reports.filter(({ state }) => state === "queued").map((closure) => ({ position: getCentre(closure), colour: "--second", opacity: 0.3 })));
}

/** Changes nothing unless every layer can be read, so that the map never lacks a closure that it lists.
 * @param {ClosureList} list @returns {Promise<void>} */
async function drawList(list) {
  if (JSON.stringify(list) === JSON.stringify(shown?.list)) return;
  const digests = [...list.roads.map((file) => file.compiled_digest ?? file.digest), ...(list.version?.startsWith("sha256:") ? [list.version] : [])];
  map.setLayers(await Promise.all(digests.map(loadSharedLayer)));
  renderClosures(list);
}

/** Downloads the active reports only if the closures have changed.
 * @returns {Promise<ClosureList>} */
async function readList() {
  const request = (/** @type {boolean} */ isBrief) => requestJson(`/v1/closures?recent=true&brief=${isBrief}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  /** @type {ClosureList} */
  const brief = await request(true);
  if (!shown || brief.version !== shown.list.version) return request(false);
  return { ...brief, reports: [...shown.list.reports.filter(({ state }) => state === "active"), ...brief.reports] };
}

/** @returns {Promise<void>} */
async function restoreMap() {
  /** @type {typeof shown | null} */
  const stored = JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "null");
  if (!stored) return;
  await drawList(stored.list);
  shown = stored;
  showOutdated("It is being updated");
}

/** @param {string} reason @returns {void} */
function showOutdated(reason) {
  const age = shown?.time ? `This map is from ${new Date(shown.time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" })}, and` : "This map";
  showText("map-state", `${shown ? `${age} may lack newer closures` : "The map cannot be read now"}. ${reason}.`, "notice warning");
}

/** Runs on a timer of its own, so that the map expires while the request for the next one is stalled.
 * @returns {void} */
export function showMapAge() {
  if (shown && !isRecent(shown.time, MAX_AGE_MS.maps) && !getElement("map-state").matches(".warning:not([hidden])")) showOutdated("It is being updated");
}

/** @param {boolean} [isUrgent] ignores the interval @returns {Promise<void>} */
export async function refreshMap(isUrgent = false) {
  if (getElement("map").hidden || isRefreshing || !isUrgent && isRecent(refreshTime, REFRESH_INTERVAL_MS)) return;
  [isRefreshing, refreshTime] = [true, Date.now()];
  try {
    if (!shown) showText("map-state", "Loading the map…", "notice");
    if (!shown) await restoreMap().catch(console.error);
    const list = await readList();
    if (list.problem) throw new Error(list.problem);
    await drawList(list);
    checkQueuedReports(list.reports);
    shown = { list, time: list.outdated ? shown?.time ?? 0 : refreshTime };
    if (list.outdated) showOutdated("This node cannot reach enough devices");
    else showText("map-state", list.roads.length > 0 ? "" : "No roads are published yet. Publish a map under Send, with the program route.", "notice");
    queueMicrotask(() => localStorage.setItem(STORAGE_KEY, JSON.stringify(shown))); // A full storage is no error of the map.
  } catch (error) {
    showOutdated(`Error: ${/** @type {Error} */ (error).message}`);
  }
  isRefreshing = false;
}

/** @param {ListedPhoto} photo @returns {import("./geodata.js").Position} */
const getPhotoPosition = ({ scores: { position } }) => [position?.longitude ?? 0, position?.latitude ?? 0];

/** @param {ListedPhoto} photo @returns {void} */
function selectPhoto(photo) {
  const note = `photo ${[...getPhotoName(photo)].slice(-MAX_NOTE_NAME_LENGTH).join("")}`;
  map.showPosition(getPhotoPosition(photo));
  selectPosition(getPhotoPosition(photo), { radius: PHOTO_RADIUS_METRES, note, image: createThumbnail(photo) });
  getElement("map").scrollIntoView();
}

/** @param {ListedPhoto[]} ranking @returns {void} */
function showPhotoMarkers(ranking) {
  map.setMarkers("photos", ranking.filter(({ scores }) => scores.position).reverse().map((photo) => (
    { position: getPhotoPosition(photo), colour: "--accent", opacity: Math.min(1, 2 * (photo.scores.water_fraction ?? 0)), select: () => selectPhoto(photo) })));
}

/** @param {import("./map-reports.js").Report[]} waiting @returns {void} */
function showWaitingReports(waiting) {
  map.setMarkers("waiting", waiting.map(({ position, radius }) => ({ position: position.split(",").map(Number).reverse(), colour: "--second", radius: Number(radius), opacity: 0.3 })));
  const ids = waiting.map(({ requestId }) => requestId).join();
  if (waitingIds.length > ids.length) refreshMap(true);
  waitingIds = ids;
}

/** @returns {void} */
export function initializeMap() {
  map = new MapCanvas(/** @type {HTMLCanvasElement} */ (getElement("map-canvas")), selectPosition);
  getElement("map-zoom-in").addEventListener("click", () => map.zoom(2));
  getElement("map-zoom-out").addEventListener("click", () => map.zoom(1 / 2));
  getElement("map-fit").addEventListener("click", () => map.showAll());
  initializeSelection(map);
  initializeMapPhotos({ onChange: showPhotoMarkers, onSelect: selectPhoto });
  initializeReports(showWaitingReports);
}
