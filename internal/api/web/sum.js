// The day's sum: what it lacks, its totals and its sheets.
import { generateId, requestJson } from "./api.js";
import { createButton, createContainer, createElement, createTable, getElement, getInput, showText } from "./dom.js";
import { createDownload, formatCsv } from "./download.js";
import { describeDevice } from "./format.js";
import { isRecent, makePause, PROBLEM_LIFETIME_MS } from "./freshness.js";
import { createCorrectionButtons, createDecisionButtons, createState, formatQuantity, getName, joinSites, recordNames, updateState } from "./sheet.js";
import { addUpload } from "./uploads.js";

/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {import("./api.js").Total} Total */
/** @typedef {{id?: string, action: string, day?: string, sites?: string[], devices?: string[]}} SiteDecision */
/** @typedef {{day: string, as_of: string, complete: boolean, sites: Total[], items: Total[], sheets: Sheet[], failed_shards: unknown[], unreachable_devices?: number, may_lack_decisions?: boolean, has_refused_fork?: boolean,
 *   unreachable_senders?: {device: string, device_name?: string, sites?: string[], has_unsent_sheets?: boolean}[], site_reports?: {site: string, state: string, reason?: string}[], site_decisions?: SiteDecision[],
 *   qualified_items?: {item: string, base_item: string, sheet_id: string}[]}} Sum */

const MAX_SHOWN_COUNT = 100;
const REQUEST_TIMEOUT_MS = 300_000;
const SETTLED_STATES = ["counted", "replaced", "withdrawn", "duplicate"];

/** @type {Sum | undefined} */
let shownSum;
let pause = { startTime: 0, duration: 0 };
let loadCount = 0;
let errorTime = 0;

/** @param {string} day empty for today @returns {Promise<Sum>} */
export const getSum = (day) => requestJson(`/v1/sum?day=${day}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });

/** @param {(string | undefined)[]} texts @param {string} query @returns {boolean} */
export const matchesQuery = (texts, query) => texts.some((text) => text?.toLowerCase().includes(query.trim().toLowerCase()));

/** @param {() => Promise<unknown>} request @returns {Promise<void>} */
async function decide(request) {
  const message = await request().then(() => "", (error) => `Error: ${error.message}`);
  await loadSum();
  showText("sum-error", message);
  errorTime = Date.now();
}

/** @param {string} text @param {string} severity @param {string} label @param {SiteDecision} decision @returns {HTMLElement} */
function createSiteNotice(text, severity, label, decision) {
  // With an ID, the browser's own repetition of the request changes nothing.
  const button = createButton(label, () => decide(() => requestJson("/v1/site-decisions", { method: "POST", body: JSON.stringify({ id: generateId(), ...decision }) })));
  return createContainer("div", `notice site ${severity}`, [createElement("span", text), button]);
}

/** @param {Sum} sum @returns {HTMLElement[]} */
function createSiteNotices(sum) {
  const { day, unreachable_devices: unreachableCount, unreachable_senders: senders = [], site_reports: reports = [], site_decisions: decisions = [] } = sum;
  const newSites = reports.filter(({ state }) => state === "new").map(({ site }) => site);
  const unreachable = [
    `Devices that are unreachable or still sending, and may hold sheets or corrections: ${unreachableCount}.`,
    ...senders.map(({ device, device_name: name, sites, has_unsent_sheets: hasUnsentSheets }) => {
      if (hasUnsentSheets) return `Sheets are still in the outbox of ${describeDevice(device, name)}.`;
      return `${sites ? `Sheets for ${joinSites(sites)}` : "No totals of this day"} came from ${describeDevice(device, name)}.`;
    }),
    ...(sum.may_lack_decisions ? ["A recovery may have given up sheets or decisions of this day. Send its files again and repeat its decisions before you accept."] : []),
    ...(sum.has_refused_fork ? ["Devices of a fork are in range but shut out, and may have sheets of this day. Accept only to count the day without them."] : []),
  ].join(" ");
  const unreachableNotice = senders.filter((sender) => sender.has_unsent_sheets).length === unreachableCount
    ? createElement("p", unreachable, "notice warning")
    : createSiteNotice(unreachable, "warning", "Accept", { action: "accept", day, devices: senders.map(({ device }) => device) });
  return [
    ...(unreachableCount ? [unreachableNotice] : []),
    ...reports.filter(({ state }) => state === "silent").map(({ site, reason }) => (
      createSiteNotice(`${site} is silent: ${reason}.`, "warning", "Excuse", { action: "excuse", day, sites: [site] }))),
    ...reports.filter(({ state }) => state === "similar").map(({ site, reason }) => (
      createSiteNotice(`${site}: ${reason}. If it is misspelt, correct or withdraw its sheet.`, "warning", "The name is right", { action: "confirm", day, sites: [site] }))),
    ...(sum.qualified_items ?? []).map(({ item, base_item: baseItem, sheet_id: id }) => createSiteNotice(
      `${item} is ${baseItem} with more words. If it is spoiled or not on hand, correct ${getName(sum.sheets.find((sheet) => sheet.id === id) ?? { id, state: "" })}.`,
      "warning", "It can be used", { action: "confirm", day, sites: [item] })),
    ...decisions.filter(({ action }) => action === "excuse" || action === "accept").map(({ id, sites, devices = [] }) => createSiteNotice(
      sites ? `Excused for this day: ${sites.join(", ")}.` : `Unreachable devices are accepted${devices.length > 0 ? `: ${joinSites(devices)}` : ""}.`,
      "", "Undo", { action: "undo", day, id })),
    ...(newSites.length > 0 ? [createElement("p", `New sites, unless misspelt: ${newSites.join(", ")}.`, "notice")] : []),
  ];
}

/** @param {Partial<import("./uploads.js").Upload>} fields @returns {void} */
function sendCorrection(fields) {
  getElement("send-tab").click();
  addUpload(fields);
}

/** @param {Sheet} sheet @returns {HTMLElement} */
function createSheetCard(sheet) {
  const controls = createContainer("div", "controls", [...createCorrectionButtons(sheet, sendCorrection), ...createDecisionButtons(sheet, decide)]);
  const card = createContainer("section", "card upload", [createElement("h2", getName(sheet)), ...createState(sheet, decide), controls, createElement("p", sheet.id, "hint job-id")]);
  updateState(card, sheet, true, true);
  return card;
}

/** @template T @param {string} id @param {T[]} items @param {(items: T[]) => HTMLElement[]} create @returns {void} */
function showFirstItems(id, items, create) {
  const omitted = items.length > MAX_SHOWN_COUNT ? [createElement("p", `${items.length - MAX_SHOWN_COUNT} more; use the filter to find them.`, "hint")] : [];
  getElement(id).replaceChildren(...create(items.slice(0, MAX_SHOWN_COUNT)), ...omitted);
}

/** @param {Total[]} totals @returns {HTMLElement[]} */
function createTotals(totals) {
  const header = ["Item", "Total", ...(totals.some(({ delivered }) => delivered) ? ["Of that, delivered"] : [])];
  return [createTable(header, totals.map(({ site, item, quantity, unit, delivered }) => (
    [site ? `${site}, ${item}` : item, formatQuantity(quantity, unit), formatQuantity(delivered ?? "", unit)].slice(0, header.length))))];
}

/** Shows the time on the node's clock, because phones differ in their time zones.
 * @param {Sum} sum @returns {string} */
const formatAsOf = (sum) => sum.as_of.slice(0, 19).replace("T", " ");

/** @param {Sum} sum @returns {string} */
function describeSum(sum) {
  if (sum.complete) return sum.sheets.length > 0 ? `The sum of ${sum.day} is complete as of ${formatAsOf(sum)}.` : `${sum.day} has no sheets as of ${formatAsOf(sum)}.`;
  const counts = Object.entries({
    "sheets not counted": sum.sheets.filter(({ state }) => !SETTLED_STATES.includes(state)).length,
    "silent sites": sum.site_reports?.filter(({ state }) => state === "silent").length,
    "similar site names": sum.site_reports?.filter(({ state }) => state === "similar").length,
    "unclear items": sum.qualified_items?.length,
    "unreachable devices": sum.unreachable_devices,
    "shards without an answer": sum.failed_shards.length,
  }).filter(([, count]) => count);
  return `The sum of ${sum.day} is incomplete (${counts.map(([name, count]) => `${name}: ${count}`).join(", ")}). Do not use its totals yet.`;
}

/** @returns {void} */
function showSumState() {
  getElement("sum-reload").hidden = !shownSum;
  if (shownSum) showText("sum-state", describeSum(shownSum), `notice ${shownSum.complete ? "ok" : "error"}`);
}

/** @param {Sum} sum @returns {string} */
const formatFileStem = (sum) => `sum-${sum.day}-${sum.complete ? `as-of-${formatAsOf(sum).replace(/\D/g, "").slice(0, 12)}` : "incomplete"}`;

/** @returns {void} */
function renderSum() {
  const sum = shownSum;
  getElement("sum-content").hidden = !sum;
  if (!sum) return showSumState();
  const query = getInput("sum-filter").value;
  const sheets = sum.sheets.filter(({ id, name, sites = [] }) => matchesQuery([id, name, ...sites], query));
  /** @param {Sheet[]} shown @returns {HTMLElement[]} */
  const createCards = (shown) => shown.map(createSheetCard);
  recordNames(sum.sheets);
  getElement("sum-sites").replaceChildren(...createSiteNotices(sum));
  showFirstItems("sum-questions", sheets.filter(({ state }) => !SETTLED_STATES.includes(state)), createCards);
  showFirstItems("sum-items", sum.items.filter(({ item }) => matchesQuery([item], query)), createTotals);
  showFirstItems("sum-site-totals", sum.sites.filter(({ site, item }) => matchesQuery([site, item], query)), createTotals);
  getElement("sum-download").replaceChildren(createDownload("Download CSV", () => formatFileStem(shownSum ?? sum), "csv", () => formatCsv([
    ["site", "item", "quantity", "unit", "delivered"], ...sum.sites.map(({ site, item, quantity, unit, delivered = "0" }) => [site, item, quantity, unit, delivered]),
  ])));
  const hasNote = (/** @type {Sheet} */ { state, reason, omissions }) => Number(state === "counted" && Boolean(reason || omissions));
  showFirstItems("sum-sheets", sheets.filter(({ state }) => SETTLED_STATES.includes(state)).sort((left, right) => hasNote(right) - hasNote(left)), createCards);
  showSumState();
}

/** @returns {Promise<void>} */
async function loadSum() {
  const [loadNumber, startTime] = [++loadCount, Date.now()];
  pause = { startTime, duration: REQUEST_TIMEOUT_MS };
  /** @type {Sum | Error} */
  const result = await getSum(getInput("sum-day").value).catch((error) => error);
  if (loadNumber !== loadCount) return;
  pause = makePause(result instanceof Error ? Date.now() : startTime);
  if (result instanceof Error) return clearSum(`The sum is unavailable: ${result.message}.`, "error");
  const isUnchanged = JSON.stringify({ ...result, as_of: "" }) === JSON.stringify({ ...shownSum, as_of: "" });
  shownSum = result;
  showText("sum-time", `As of ${formatAsOf(result)}.`);
  if (!isUnchanged || !isRecent(errorTime, PROBLEM_LIFETIME_MS)) showText("sum-error", "");
  if (isUnchanged) return showSumState(); // the cards keep their focus
  renderSum();
}

/** @param {string} text @param {string} severity @returns {void} */
function clearSum(text, severity) {
  shownSum = undefined;
  showText("sum-state", text, `notice ${severity}`);
  renderSum();
}

/** Loads the sum again if it is displayed and its pause is over.
 * @returns {Promise<void>} */
export async function refreshSum() {
  if (!getElement("sum").hidden && !isRecent(pause.startTime, pause.duration)) await loadSum();
}

/** @returns {Promise<void>} */
export async function reloadSum() {
  clearSum("Adding up…", "");
  await loadSum();
}

/** @returns {void} */
export function initializeSum() {
  getElement("sum-day").addEventListener("change", reloadSum);
  getElement("sum-reload").addEventListener("click", reloadSum);
  getElement("sum-filter").addEventListener("input", renderSum);
}
