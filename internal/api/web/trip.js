// The fields that ask for a route between two points.
import { getElement, getInput, showText } from "./dom.js";

// A decimal comma needs a semicolon or a space between the two numbers, so that "1,2,3" is refused.
const POSITION_PATTERNS = [/^([+-]?\d+(?:\.\d+)?)°? ?([NS]?) ?[,; ] ?([+-]?\d+(?:\.\d+)?)°? ?([EW]?)$/, /^([+-]?\d+,\d+)°? ?([NS]?),? ?[; ] ?([+-]?\d+,\d+)°? ?([EW]?)$/];

/** @param {string} text latitude and longitude in decimal degrees @returns {string} LATITUDE,LONGITUDE */
function parsePosition(text) {
  const normalized = text.toUpperCase().replace(/[−–]/g, "-").replace(/[\s()]+/g, " ").trim();
  const match = POSITION_PATTERNS.map((pattern) => pattern.exec(normalized)).find(Boolean) ?? [];
  const [latitude, longitude] = [1, 3].map((index) => {
    const [degrees, hemisphere] = [Number(match[index]?.replace(",", ".")), match[index + 1]];
    if (hemisphere && degrees < 0) return NaN;
    return hemisphere === "S" || hemisphere === "W" ? -degrees : degrees;
  });
  if (Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180) return `${latitude},${longitude}`;
  throw new Error(`The position is "${text}"; expected latitude and longitude in decimal degrees, such as -19.61, 34.70.`);
}

/** @returns {{name: string, arguments: string[]}} Without points, name is empty and the maps must have them. */
export function readTrip() {
  const [from, to, profile] = ["start", "end", "profile"].map((id) => getInput(id).value.trim());
  const points = Object.entries(from || to ? { from, to } : {}).map(([option, text]) => `--${option}=${parsePosition(text)}`);
  return { name: from && `${from} to ${to}`, arguments: [...points, ...(profile ? [`--profile=${profile}`] : [])] };
}

/** @returns {void} */
export function initializeTrip() {
  getElement("locate").addEventListener("click", () => navigator.geolocation.getCurrentPosition(
    ({ coords }) => (getInput("start").value = `${coords.latitude.toFixed(5)}, ${coords.longitude.toFixed(5)}`),
    ({ message }) => showText("form-error", `This phone gives no position (${message}). Copy it from a map app.`),
    { enableHighAccuracy: true, timeout: 60_000 },
  ));
}
