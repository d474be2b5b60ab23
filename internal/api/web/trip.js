// The fields that ask for a route between two points.
import { getElement, getInput, showText } from "./dom.js";

// A decimal comma needs a semicolon or a space between the two numbers, so that "1,2,3" is refused.
const POSITION_PATTERNS = [/^([+-]?\d+(?:\.\d+)?)°? ?([NS]?) ?[,; ] ?([+-]?\d+(?:\.\d+)?)°? ?([EW]?)$/, /^([+-]?\d+,\d+)°? ?([NS]?),? ?[; ] ?([+-]?\d+,\d+)°? ?([EW]?)$/];

/** @param {string} text latitude and longitude in decimal degrees @param {string} label of its field @returns {string} LATITUDE,LONGITUDE */
export function parsePosition(text, label) {
  const normalized = text.toUpperCase().replace(/[−–]/g, "-").replace(/[\s()]+/g, " ").trim();
  const match = POSITION_PATTERNS.map((pattern) => pattern.exec(normalized)).find(Boolean) ?? [];
  const [latitude, longitude] = [1, 3].map((index) => {
    const [degrees, hemisphere] = [Number(match[index]?.replace(",", ".")), match[index + 1]];
    if (hemisphere && degrees < 0) return NaN;
    return hemisphere === "S" || hemisphere === "W" ? -degrees : degrees;
  });
  if (Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180) return `${latitude},${longitude}`;
  throw new Error(`${label} is "${text}"; expected latitude and longitude in decimal degrees, such as -19.61, 34.70.`);
}

/** @returns {{name: string, arguments: string[]}} Without points, name is empty and the maps must have them. */
export function readTrip() {
  const [from, to, profile, maxOffset] = ["start", "end", "profile", "max-offset"].map((id) => getInput(id).value.trim());
  const points = from || to ? [`--from=${parsePosition(from, "From")}`, `--to=${parsePosition(to, "To")}`] : [];
  return { name: from && `${from} to ${to}`, arguments: [...points, ...(profile ? [`--profile=${profile}`] : []), ...(maxOffset ? [`--max-offset=${maxOffset}`] : [])] };
}

/** @type {[RegExp, string][]} */
const FORM_WORDS = [
  [/^the job exited with code \d+: route: /, ""],
  [/\bthe start (?=at -?\d|to the end)/g, "From "], [/\bthe end (?=at -?\d|for the profile)/g, "To "],
  [/pass --max-offset=\d+ if/, "allow 1 km under “Distance to the road” if"],
  [/pass --(?:from|to)=LATITUDE,LONGITUDE/, "fill in From and To"],
  [/give the map as the input, or name a published one with --shared/, "tick a published map, or choose a file"],
  [/This map has not been checked\. Give the answers[^]*/, "This map has not been checked. Publish it below, with your answers."],
  [/\nIf (?:none of this closes a road|the file is not for route).*/g, ""],
  [/--(closes|ignore) (?:'((?:[^']|'\\'')*)'|([^\s;]+))/g, "$2$3 under “$1”"],
  [/under “closes”/g, "under “Closes a road”"], [/under “ignore”/g, "under “Restricts no road”"],
  [/--role (roads|closures|data)/g, "the role $1"],
];

/** @param {string} message of route or of the check of a map @returns {string} with the form's fields in place of options and commands */
export const rewordMapError = (message) => FORM_WORDS.reduce((text, [pattern, replacement]) => text.replace(pattern, replacement), message);

/** @returns {void} */
export function initializeTrip() {
  getElement("locate").addEventListener("click", () => navigator.geolocation.getCurrentPosition(
    ({ coords }) => (getInput("start").value = `${coords.latitude.toFixed(5)}, ${coords.longitude.toFixed(5)}`),
    ({ message }) => showText("form-error", `This phone gives no position (${message}). Copy it from a map app.`),
    { enableHighAccuracy: true, timeout: 60_000 },
  ));
}
