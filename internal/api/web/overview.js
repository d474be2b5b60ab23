// The whole mesh: its load, its sites and the devices that it has lost.
import { requestJson } from "./api.js";
import { createElement, createTable, getElement, showText } from "./dom.js";
import { describeDevice, formatAge } from "./format.js";
import { isRecent } from "./freshness.js";

/** @typedef {{address: string, device_name?: string, present_count: number, lost_count: number, workers: number, self: boolean}} Site */
/** @typedef {{sites: Site[], lost_devices: {device_id: string, device_name?: string, address: string, age_s: number}[],
 *   sampled_share: number, sampled_commits: number, sampled_backlog: number, uptime_ms: number}} Overview */

const MAX_HIDDEN_AGE_MS = 60_000;
const RATE_WINDOW_MS = 30_000;

/** @type {Overview[]} those within RATE_WINDOW_MS, oldest first */
let samples = [];
/** @type {{epoch: number, lostCount: number, readTime: number} | undefined} */
let shown;

/** @param {number} sampledValue @param {number} share @returns {string} */
function formatEstimate(sampledValue, share) {
  const value = sampledValue / share;
  return Number.isFinite(value) ? `${share < 1 ? "≈ " : ""}${value.toLocaleString(undefined, { maximumSignificantDigits: 2 })}` : "…";
}

/** @param {Overview} overview @returns {void} */
function showLoad(overview) {
  samples = [...samples, overview].filter(({ uptime_ms: uptime, sampled_commits: commitCount }) => (
    uptime <= overview.uptime_ms && uptime >= overview.uptime_ms - RATE_WINDOW_MS && commitCount <= overview.sampled_commits));
  const rate = (1000 * (overview.sampled_commits - samples[0].sampled_commits)) / (overview.uptime_ms - samples[0].uptime_ms);
  showText("mesh-rate", formatEstimate(rate, overview.sampled_share));
  showText("mesh-backlog", formatEstimate(overview.sampled_backlog, overview.sampled_share));
}

/** @returns {void} */
export function clearOverview() {
  shown = undefined;
  for (const id of ["lost-count", "mesh-rate", "mesh-backlog"]) showText(id, "unknown");
  for (const id of ["mesh-sites", "lost-devices"]) getElement(id).replaceChildren();
}

/** @param {number} epoch of the node's view @param {AbortSignal} signal @returns {Promise<number>} the number of lost devices */
export async function refreshOverview(epoch, signal) {
  if (getElement("mesh").hidden && shown?.epoch === epoch && isRecent(shown.readTime, MAX_HIDDEN_AGE_MS)) return shown.lostCount;
  /** @type {Overview} */
  const overview = await requestJson("/v1/overview", { signal });
  const { sites, lost_devices: lostDevices } = overview;
  showLoad(overview);
  const lostCount = sites.reduce((count, site) => count + site.lost_count, 0);
  shown = { epoch, lostCount, readTime: Date.now() };
  showText("lost-count", lostCount.toLocaleString());
  getElement("mesh-sites").replaceChildren(
    ...sites.filter((site) => site.present_count === 0).map((site) => (
      createElement("p", `No device answers at the site of ${site.device_name ?? site.address}. Call its crew, and have them check their power and their link.`, "notice warning"))),
    createTable(["Site of", "Present", "Lost", "Workers"], sites.map((site) => (
      [`${site.device_name ?? site.address}${site.self ? " (here)" : ""}`, ...[site.present_count, site.lost_count, site.workers].map(String)]))),
  );
  const rows = lostDevices.map(({ device_id: id, device_name: name, address, age_s: age }) => (
    [`${describeDevice(id, name)} at ${address.replace(/:\d+$/, "")}`, `${formatAge(age)} ago`]));
  getElement("lost-devices").replaceChildren(...(rows.length === 0 ? [] : [
    createElement("h2", "Lost most recently"),
    createTable(["Device", "Lost"], rows),
    createElement("p", "A device joins again by itself once it is switched on and in range.", "hint"),
  ]));
  return lostCount;
}
