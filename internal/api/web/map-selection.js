// The selected position on the map, and the form that reports it as closed.
import { createButton, getElement, getInput, showText } from "./dom.js";
import { formatDistance } from "./format.js";
import { addReport } from "./map-reports.js";
import { parsePosition } from "./trip.js";

/** @typedef {import("./geodata.js").Position} Position */

// A closure blocks the nearest road within this distance, as graph.AmbiguousDistance says.
const MAX_ROAD_DISTANCE_METRES = 50;
const MAX_NOTE_SIZE = 200;
/** @type {[number, number][]} the radius of a report from the phone's position, by the worst accuracy that it covers, in metres */
const RADII_BY_ACCURACY = [[20, 0], [50, 50], [200, 200]];
const LOCATION_OPTIONS = { enableHighAccuracy: true, maximumAge: 5000, timeout: 30_000 };

/** @type {import("./map-canvas.js").MapCanvas} */
let map;

/** @param {Position} position @returns {string} in the order of the forms */
export const formatPosition = ([longitude, latitude]) => `${latitude.toFixed(6)}, ${longitude.toFixed(6)}`;

/** Shows what a report would close.
 * @returns {Parameters<typeof addReport>[0] | undefined} nothing if it cannot be sent */
function checkForm() {
  const [text, radius, note] = ["position", "radius", "note"].map((field) => getInput(`selection-${field}`).value.trim());
  try {
    const position = parsePosition(text, "The position");
    const marker = { position: position.split(",").map(Number).reverse(), colour: "--second", radius: Number(radius) };
    map.setSelection(marker);
    const road = map.findRoad(marker.position, Math.max(marker.radius, MAX_ROAD_DISTANCE_METRES));
    const title = road ? road.name || "Unnamed road" : text;
    showText("selection-title", road && road.distance >= 5 ? `${title}, ${formatDistance(road.distance)} away` : title);
    const missesRoads = !road && map.tables.length > 0;
    if (missesRoads && marker.radius === 0) throw new Error(`No road is within ${MAX_ROAD_DISTANCE_METRES} m. Tap a road, or choose an area under “Closed”.`);
    if (new Blob([note]).size > MAX_NOTE_SIZE) throw new Error(`The note is too long; it may have ${MAX_NOTE_SIZE} bytes.`);
    showText("selection-notice", missesRoads ? "No published road is in this area." : "");
    return { title, position, radius, note };
  } catch (error) {
    showText("selection-notice", /** @type {Error} */ (error).message);
    return undefined;
  }
}

/** @param {boolean} isOpen @returns {void} */
function showForm(isOpen) {
  [getElement("map-selection").hidden, getElement("map-actions").hidden] = [!isOpen, isOpen];
  if (isOpen) getElement(getElement("selection-notice").hidden ? "selection-actions" : "selection-notice").scrollIntoView({ block: "nearest" });
  else map.setSelection(undefined);
}

/** @param {Position | undefined} position @param {{radius?: number, note?: string, image?: HTMLElement}} [details] @returns {void} */
export function selectPosition(position, { radius = 0, note = "", image } = {}) {
  getInput("selection-position").value = position ? formatPosition(position) : "";
  getInput("selection-radius").value = String(radius);
  getInput("selection-note").value = note;
  getElement("selection-photo").replaceChildren(...(image ? [image] : []));
  if (position) checkForm();
  showForm(true);
}

/** @param {string} reason @returns {void} */
function askForPosition(reason) {
  showText("selection-title", "Where is it?");
  showText("selection-notice", `${reason}. Tap the road on the map, or type its position.`);
  selectPosition(undefined);
}

/** @param {HTMLElement} button @returns {Promise<void>} */
async function selectOwnPosition(button) {
  const label = button.textContent;
  Object.assign(button, { disabled: true, textContent: "Finding the position…" });
  try {
    /** @type {GeolocationPosition} */
    const { coords } = await new Promise((resolve, reject) => navigator.geolocation.getCurrentPosition(resolve, reject, LOCATION_OPTIONS));
    const [position, radius] = [[coords.longitude, coords.latitude], RADII_BY_ACCURACY.find(([accuracy]) => coords.accuracy <= accuracy)?.[1]];
    map.showPosition(position);
    if (radius === undefined) askForPosition(`This phone knows its position only within ${formatDistance(coords.accuracy)}`);
    else selectPosition(position, { radius, note: "flooded" });
  } catch (error) {
    askForPosition(`This phone gives no position (${/** @type {Error} */ (error).message})`);
  }
  Object.assign(button, { disabled: false, textContent: label });
}

/** @returns {void} */
function reportSelection() {
  const fields = checkForm();
  if (!fields) return;
  addReport(fields);
  showForm(false);
  getElement("own-reports").firstElementChild?.scrollIntoView({ block: "nearest" });
}

/** @returns {void} */
function routeToSelection() {
  getInput("end").value = getInput("selection-position").value;
  getInput("program").value = "route";
  getElement("program").dispatchEvent(new Event("change"));
  showForm(false);
  getElement("send-tab").click();
  getElement("trip").scrollIntoView({ block: "center" });
}

/** @param {import("./map-canvas.js").MapCanvas} mapCanvas @returns {void} */
export function initializeSelection(mapCanvas) {
  map = mapCanvas;
  const locateButton = Object.assign(createButton("Flooded here", () => selectOwnPosition(locateButton)), { className: "primary" });
  getElement("map-actions").append(locateButton);
  getElement("selection-actions").append(
    Object.assign(createButton("Report as closed", reportSelection), { className: "primary" }),
    createButton("Route here", routeToSelection),
    createButton("Cancel", () => showForm(false)),
  );
  // A text field's "change" comes between the press and the release of a button, which a new notice would move.
  getElement("map-selection").addEventListener("input", checkForm);
}
