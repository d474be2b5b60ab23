// Numbers and times as a person reads them.

/** @param {number} seconds @returns {string} */
export function formatAge(seconds) {
  if (seconds < 60) return `${seconds} s`;
  return seconds < 3600 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** Uses decimal units, as a phone's file manager does.
 * @param {number} size in bytes @param {(value: number) => number} [round] Math.floor for a limit @returns {string} */
export const formatSize = (size, round = Math.ceil) => (size < 1e6 ? `${round(size / 1e3)} kB` : `${round(size / 1e4) / 100} MB`);

/** @param {number} metres @returns {string} */
export const formatDistance = (metres) => (metres < 1000 ? `${Math.round(metres)}\u00a0m` : `${(metres / 1000).toFixed(1)} km`);

/** Keeps the ID, because two devices can have one name.
 * @param {string} id @param {string} [name] @returns {string} */
export const describeDevice = (id, name) => (name ? `${name} (${id.slice(0, 8)})` : `device ${id.slice(0, 8)}`);

/** @param {import("./api.js").JobOrigin} origin @returns {string} */
export function describeSender({ device_id: id, device_name: name, time }) {
  return `${new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" })} · ${describeDevice(id, name)}`;
}
