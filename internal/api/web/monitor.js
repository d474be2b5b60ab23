// The health figures, plots, member list and recent jobs.
import { requestJson } from "./api.js";
import { createElement, createSvgElement, getElement, showText } from "./dom.js";
import { describeDevice, formatAge } from "./format.js";
import { showJob } from "./jobs.js";
import { clearOverview, refreshOverview } from "./overview.js";
import { showProblems } from "./problems.js";

/** @typedef {import("./problems.js").Problem} Problem */
/** @typedef {{member: boolean, role?: string, member_count: number, has_majority: boolean, field_size: number, queued_jobs: number, problems: Problem[]}} Status */
/** @typedef {{id: string, state: string, age_s: number, latency_ms: number, file?: string, failure?: string}} RecentSubmission */
/** @typedef {{recent: RecentSubmission[], seconds: {accepted: number, refused: number, p50_ms: number, p99_ms: number}[]}} Activity */
/** @typedef {{device_id: string, name?: string, version?: string, address: string, workers: number, absent: boolean, self: boolean}} Peer */

const REQUEST_TIMEOUT_MS = 5000;
const PLOT_MARGINS = { left: 44, top: 10, right: 4, bottom: 20 };

/** Draws series of one value per second; null is a gap.
 * @param {string} id @param {(number | null)[][]} series @returns {void} */
function drawPlot(id, series) {
  const plot = getElement(id);
  const { left, top } = PLOT_MARGINS;
  const right = plot.clientWidth - PLOT_MARGINS.right;
  const bottom = plot.clientHeight - PLOT_MARGINS.bottom;
  const peak = Math.max(2, ...series.flat().map(Number));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const axisMaximum = Math.ceil(peak / magnitude / 2) * 2 * magnitude;
  /** @param {number} value @returns {number} */
  const computeY = (value) => bottom - (value / axisMaximum) * (bottom - top);

  const grid = [0, axisMaximum / 2, axisMaximum].flatMap((value) => [
    createSvgElement("line", { x1: left, x2: right, y1: computeY(value), y2: computeY(value) }),
    createSvgElement("text", { x: left - 6, y: computeY(value) + 4, "text-anchor": "end" }, value.toLocaleString("en", { notation: "compact" })),
  ]);
  const lines = series.flatMap((values, seriesIndex) => {
    let [line, dots] = ["", ""];
    values.forEach((value, index) => {
      if (value === null) return;
      const point = `${left + (index / (values.length - 1)) * (right - left)},${computeY(value)}`;
      const [hasPrevious, hasNext] = [index - 1, index + 1].map((neighbour) => (values[neighbour] ?? null) !== null);
      if (hasPrevious || hasNext) line += `${hasPrevious ? "L" : "M"}${point}`;
      else dots += `M${point}h0.5`;
    });
    return [createSvgElement("path", { class: `series-${seriesIndex}`, d: line }), createSvgElement("path", { class: `series-${seriesIndex} dots`, d: dots })];
  });
  plot.replaceChildren(
    ...grid,
    createSvgElement("text", { x: left, y: bottom + 16 }, `${series[0].length} s ago`),
    createSvgElement("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"),
    ...lines.reverse(),
  );
}

/** Reuses the rows of jobs that are still listed, so that they keep the focus.
 * @param {RecentSubmission[]} submissions @returns {void} */
function showRecent(submissions) {
  const list = getElement("recent");
  const latest = submissions.filter(({ id }, index) => submissions.findIndex((other) => other.id === id) === index);
  if (latest.length !== list.children.length || latest.some(({ id }, index) => list.children[index].getAttribute("title") !== id)) {
    list.replaceChildren(...latest.map(({ id, file }) => {
      const [row, button] = [Object.assign(createElement("li", ""), { title: id }), createElement("button", file ?? id)];
      button.addEventListener("click", () => showJob(id));
      row.append(button, createElement("small", ""));
      return row;
    }));
  }
  list.querySelectorAll("small").forEach((detail, index) => {
    const { state, failure, age_s: age } = latest[index];
    // The node records its response, and no later decision.
    detail.textContent = `${formatAge(age)} ago: ${failure ? `its sender was told: ${failure}` : state === "saved" ? "was saved; open it for its result" : state}`;
    detail.classList.toggle("failure", Boolean(failure));
  });
  getElement("recent-empty").hidden = latest.length > 0;
}

let listedEpoch = -1;

/** Downloads the view only while it is displayed and has changed.
 * @param {number} epoch @param {AbortSignal} signal @returns {Promise<void>} */
async function showMembers(epoch, signal) {
  if (!getElement("members").hasAttribute("open") || epoch === listedEpoch) return;
  /** @type {{epoch: number, peers: Peer[], absent_peers: Peer[]}} */
  const view = await requestJson("/v1/peers", { signal });
  listedEpoch = view.epoch;
  getElement("member-list").replaceChildren(...[...view.peers, ...view.absent_peers].map((peer) => {
    const row = createElement("li", `${describeDevice(peer.device_id, peer.name)}${peer.self ? ", this node" : ""}`);
    row.append(createElement("small", [peer.absent ? "absent" : peer.address, peer.version].filter(Boolean).join(" · ")));
    return row;
  }));
}

/** @param {string} reason @returns {void} */
function clearDevices(reason) {
  showText("mesh-outdated", reason);
  showText("member-count", "unknown");
  getElement("member-list").replaceChildren();
  listedEpoch = -1;
  clearOverview();
}

/** @returns {void} */
export function clearMonitor() {
  clearDevices("The node does not answer, so the state of the mesh is unknown.");
  for (const id of ["majority", "queued-jobs"]) showText(id, "unknown");
  for (const id of ["throughput", "latency"]) getElement(id).replaceChildren();
}

/** @returns {Promise<void>} */
export async function refreshMonitor() {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  /** @type {[Status & {epoch: number}, Activity]} */
  const [status, { recent, seconds }] = await Promise.all([requestJson("/v1/status", { signal }), requestJson("/v1/activity", { signal })]);
  // A quorum without a field majority still installs views.
  const hasCurrentView = (status.member || status.role === "attached") && (status.has_majority || status.problems.some(({ code }) => code === "no_field_majority"));
  if (hasCurrentView) {
    // For an overview an attached device fetches all members, which is too much for each view change while nobody looks.
    const lostCount = status.role === "attached" && getElement("mesh").hidden ? 0 : await refreshOverview(status.epoch, signal);
    showProblems(status.problems, Math.max(lostCount, status.field_size - status.member_count));
    showText("member-count", `${status.member_count.toLocaleString()} of ${status.field_size.toLocaleString()}`);
    showText("mesh-outdated", "");
  } else {
    showProblems(status.problems);
    clearDevices("This node is cut off, so it does not know which devices are present.");
  }
  showText("majority", status.has_majority ? "Yes" : "No");
  showText("queued-jobs", status.queued_jobs.toLocaleString());
  drawPlot("throughput", [seconds.map((sample) => sample.accepted), seconds.map((sample) => sample.refused || null)]);
  drawPlot("latency", [seconds.map((sample) => sample.p50_ms || null), seconds.map((sample) => sample.p99_ms || null)]);
  showRecent(recent);
  if (hasCurrentView) await showMembers(status.epoch, signal);
}
