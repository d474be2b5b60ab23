// The whole mesh: its load, its sites and the devices that it has lost.
import { requestJson } from "./api.js";
import { createElement, createTable, getElement, showText } from "./dom.js";
import { describeDevice, formatAge } from "./format.js";

/** @typedef {{address: string, device_name?: string, present_count: number, lost_count: number, workers: number, self: boolean}} Site */
/** @typedef {{sites: Site[], lost_devices: {device_id: string, device_name?: string, address: string, age_s: number}[],
 *   sampled_share: number, sampled_commits: number, sampled_backlog: number, uptime_ms: number}} Overview */

const REQUEST_TIMEOUT_MS = 5000;
const RATE_WINDOW_MS = 30_000;

/** @type {Overview[]} those within RATE_WINDOW_MS, oldest first */
let samples = [];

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

/** @returns {Promise<void>} */
export async function refreshOverview() {
  if (getElement("mesh").hidden) return;
  /** @type {Overview} */
  const overview = await requestJson("/v1/overview", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const { sites, lost_devices: lostDevices } = overview;
  showLoad(overview);
  showText("lost-count", sites.reduce((count, site) => count + site.lost_count, 0).toLocaleString());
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
}
