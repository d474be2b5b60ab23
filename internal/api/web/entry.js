// The form in which a person types a count or a delivery. It becomes a CSV sheet, and is sent like a file.
import { generateId } from "./api.js";
import { createButton, createContainer, createElement, getElement, getInput, setText, showText } from "./dom.js";
import { formatCsv } from "./download.js";
import { addNames, createField, foldName, getUsualUnit, isNewSite, readStored, refreshNames, writeStored } from "./names.js";
import { checkQuantity, normalizeQuantity } from "./quantity.js";
import { getSubmissionDay, loadToday } from "./today.js";
import { SHEET_PROGRAM } from "./transfer.js";
import { addUpload } from "./uploads.js";

/** @typedef {{item: string, quantity: string, unit: string}} EntryRow */
/** @typedef {object} Entry
 * @property {string} token is that of its upload, so that a draft counts once from any tab
 * @property {boolean} isDelivery
 * @property {string} site
 * @property {string} waybill
 * @property {string} day empty for today
 * @property {EntryRow[]} rows
 * @property {{id: string, name: string}} [target] the sheet that it corrects */

const DRAFT_KEY = "ceres-entry";
const LAST_COUNT_KEY = "ceres-last-count";
const TOKEN_LENGTH = 12;
// The limit of tally.
const MAX_NAME_SIZE = 200;
const EMPTY_ROW = { item: "", quantity: "", unit: "" };

/** @type {Pick<Entry, "token" | "target">} */
let current = { token: "" };

/** @param {string} site @returns {Entry} */
const makeEntry = (site) => ({ token: generateId().slice(0, TOKEN_LENGTH), isDelivery: false, site, waybill: "", day: "", rows: [EMPTY_ROW] });

/** @returns {HTMLElement[]} */
const listRowElements = () => /** @type {HTMLElement[]} */ ([...getElement("entry-rows").children]);

/** @param {Element} row @param {keyof EntryRow} name @returns {HTMLInputElement} */
const getCell = (row, name) => /** @type {HTMLInputElement} */ (row.querySelector(`[name=${name}]`));

/** @param {Element} row @returns {EntryRow} */
const readRow = (row) => ({ item: getCell(row, "item").value.trim(), quantity: getCell(row, "quantity").value.trim(), unit: getCell(row, "unit").value.trim() });

/** @param {EntryRow} row @returns {boolean} */
const isFilled = ({ item, quantity }) => item !== "" || quantity !== "";

/** @returns {Entry} */
const readEntry = () => ({
  ...current, isDelivery: getInput("entry-delivery").checked, site: getInput("entry-site").value.trim(),
  waybill: getInput("entry-waybill").value.trim(), day: getInput("entry-day").value, rows: listRowElements().map(readRow),
});

/** @returns {EntryRow[]} the items of this browser's last count, if that was of the form's site */
function listLastItems() {
  const { site, rows } = readStored(LAST_COUNT_KEY, makeEntry(""));
  return site && foldName(site) === foldName(getInput("entry-site").value) ? rows.map((row) => ({ ...row, quantity: "" })) : [];
}

/** @returns {void} */
function showFields() {
  const { isDelivery, site, rows, target } = readEntry();
  getElement("entry-waybill-field").hidden = !isDelivery;
  getElement("entry-options").hidden = Boolean(target);
  getElement("entry-last-items").hidden = isDelivery || rows.some(isFilled) || listLastItems().length === 0;
  showText("entry-target", target ? `This corrects ${target.name}.` : "");
  showText("entry-new-site", isNewSite(site) ? "No recent sheet has this site. Check its spelling." : "");
  showText("entry-submit", `Send the ${target ? "correction" : isDelivery ? "delivery" : "count"}`);
}

/** @returns {void} */
function saveDraft() {
  showFields();
  writeStored(DRAFT_KEY, readEntry());
}

/** @param {EntryRow} row @returns {HTMLElement} */
function createRow({ item, quantity, unit }) {
  const remove = Object.assign(createButton("×", () => {
    element.remove();
    saveDraft();
  }), { type: "button", ariaLabel: "Remove this item" });
  const element = createContainer("div", "entry-row", [
    createField("Item", "item", item), createField("Quantity", "quantity", quantity), createField("Unit", "unit", unit), remove,
    Object.assign(createElement("p", "", "notice error"), { hidden: true, role: "alert" }),
  ]);
  // A unit that was filled in for another item must not stay.
  let filledUnit = "";
  getCell(element, "item").addEventListener("input", () => {
    const cell = getCell(element, "unit");
    if (cell.value === filledUnit) cell.value = filledUnit = getUsualUnit(getCell(element, "item").value);
  });
  element.addEventListener("input", () => setText(/** @type {HTMLElement} */ (element.lastChild), ""));
  return element;
}

/** @param {Entry} entry @returns {void} */
function showEntry({ token, target, isDelivery, site, waybill, day, rows }) {
  current = { token, target };
  getInput(isDelivery ? "entry-delivery" : "entry-count").checked = true;
  for (const [name, value] of Object.entries({ site, waybill, day })) getInput(`entry-${name}`).value = value;
  getElement("entry-rows").replaceChildren(...rows.map(createRow));
  /** @type {HTMLDetailsElement} */ (getElement("entry-options")).open = day !== "";
  showText("entry-error", "");
  showFields();
}

/** Keeps the site, which rarely changes.
 * @returns {void} */
function clearEntry() {
  showEntry(makeEntry(getInput("entry-site").value));
  saveDraft();
}

/** @param {string} name @param {string} noun @returns {string} what is wrong with name, or "" */
function checkName(name, noun) {
  if (!/[\p{L}\p{N}]/u.test(name)) return `Name the ${noun}.`;
  return new Blob([name]).size >= MAX_NAME_SIZE ? `The name of the ${noun} is too long.` : "";
}

/** Shows each problem beside its field.
 * @param {Entry} entry @returns {HTMLElement | undefined} the first field that has one */
function showProblems({ site, waybill, isDelivery, rows }) {
  const problems = /** @type {[HTMLElement, string][]} */ ([
    [getElement("entry-site"), checkName(site, "site")],
    [getElement("entry-waybill"), isDelivery && waybill && !/\p{Nd}/u.test(waybill) ? "A waybill number has a digit. Leave it empty if there is none." : ""],
    [getElement("entry-add"), rows.some(isFilled) ? "" : "Add an item."],
  ]).filter(([, problem]) => problem);
  showText("entry-error", problems.map(([, problem]) => problem).join(" "));
  const keys = new Set();
  listRowElements().forEach((element, index) => {
    const { item, quantity, unit } = rows[index];
    const key = JSON.stringify([foldName(item), foldName(unit)]);
    const itemProblem = checkName(item, "item") || (keys.has(key) ? "This item is listed twice. Give it one row with its whole quantity." : "");
    const problem = isFilled(rows[index]) ? itemProblem || checkQuantity(quantity) : "";
    keys.add(key);
    setText(/** @type {HTMLElement} */ (element.lastChild), problem);
    if (problem) problems.push([getCell(element, itemProblem ? "item" : "quantity"), problem]);
  });
  return problems[0]?.[0];
}

/** The titles need no answer. The name is new for each delivery, so that the node asks about an equal one.
 * @param {Entry} entry @returns {Partial<import("./uploads.js").Upload>} */
function makeUpload(entry) {
  const { token, isDelivery, site, waybill, day, rows, target } = entry;
  const waybills = isDelivery && waybill ? [waybill] : [];
  const content = new File(formatCsv([ // its modification time tells a new count from an old one
    ["site", "item", isDelivery ? "quantity received" : "stock on hand", "unit", ...waybills.map(() => "waybill")],
    ...rows.map(({ item, quantity, unit }) => [site, item, normalizeQuantity(quantity), unit, ...waybills]),
  ]), "entry.csv", { type: "text/csv" });
  return {
    program: SHEET_PROGRAM, entry, token, content, name: isDelivery ? `${site}, delivery ${token.slice(0, 6)}` : `${site}, count`,
    // A count that equals yesterday's was typed again, and is no stale file.
    answers: target ? { replaces: target.id, add: String(isDelivery), other_sites: "true" } : { day, add: String(isDelivery), again: String(!isDelivery) },
  };
}

/** Clears the form before anything waits, so that a second tap finds nothing to send.
 * @returns {void} */
function submitEntry() {
  const entry = readEntry();
  const invalidField = showProblems(entry);
  if (invalidField) return invalidField.focus();
  entry.rows = entry.rows.filter(isFilled);
  const needsToday = !entry.target && !entry.day;
  const refreshedDay = needsToday && getSubmissionDay().dayDoubt ? loadToday().then(getSubmissionDay) : undefined;
  addUpload({ ...makeUpload(entry), ...(needsToday && getSubmissionDay()) }, refreshedDay);
  addNames({ sites: [entry.site], items: entry.rows.map(({ item, unit }) => ({ item, unit })), units: entry.rows.map(({ unit }) => unit) });
  if (!entry.isDelivery) writeStored(LAST_COUNT_KEY, entry);
  clearEntry();
  getDetails().open = false;
}

/** @returns {HTMLDetailsElement} */
const getDetails = () => /** @type {HTMLDetailsElement} */ (getElement("entry"));

/** Opens the form with the rows of a sheet that was typed.
 * @param {Entry} entry @param {Entry["target"]} target is undefined if that sheet was never saved @returns {void} */
export function editEntry(entry, target) {
  if (readEntry().rows.some(isFilled) && !confirm("Discard the rows that you are typing?")) return;
  showEntry({ ...entry, token: makeEntry("").token, target });
  saveDraft();
  getDetails().open = true;
  getDetails().scrollIntoView();
}

/** @returns {void} */
export function initializeEntry() {
  const showDraft = () => showEntry(readStored(DRAFT_KEY, makeEntry("")));
  showDraft();
  window.addEventListener("storage", ({ key }) => key === DRAFT_KEY && showDraft());
  getDetails().addEventListener("toggle", () => getDetails().open && Promise.all([refreshNames(), loadToday()]).then(showFields));
  getDetails().open = readEntry().rows.some(isFilled);
  getElement("entry-form").addEventListener("input", saveDraft);
  // The form has no submit button, with which a phone's Enter key would send half of a count.
  getElement("entry-form").addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || !(event.target instanceof HTMLInputElement)) return;
    event.preventDefault();
    const fields = [...getElement("entry-form").querySelectorAll("input")].filter((input) => input.offsetParent && input.type === "text");
    (fields[fields.indexOf(event.target) + 1] ?? getElement("entry-add")).focus();
  });
  getElement("entry-add").addEventListener("click", () => getCell(getElement("entry-rows").appendChild(createRow(EMPTY_ROW)), "item").focus());
  getElement("entry-last-items").addEventListener("click", () => {
    showEntry({ ...readEntry(), rows: listLastItems() });
    saveDraft();
  });
  getElement("entry-clear").addEventListener("click", () => (!readEntry().rows.some(isFilled) || confirm("Discard the rows that you are typing?")) && clearEntry());
  getElement("entry-submit").addEventListener("click", submitEntry);
}
