// A sheet's state, its question and the buttons that decide about it, for an upload's card and for the day's sum.
import { createButton, createContainer, createElement, createTable, setText } from "./dom.js";
import { describeDevice, describeSender } from "./format.js";
import { createQuestionForm, hasOpenQuestions, isAnswerList } from "./questions.js";
import { decideSheet, getSheet, SHEET_PROGRAM } from "./transfer.js";

/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {import("./api.js").OtherSheet} OtherSheet */
/** @typedef {(request: () => Promise<Sheet>) => void} Decide runs a request and shows its result */

const MAX_NAMED_SITES = 3;
const MAX_CONFIRMED_TOTALS = 15;
const SHEET_ID_PATTERN = /tally\/([\d-]{10})\/(\S+)@[0-9a-f]{12}/g;
// The card has a button for each command.
const COMMAND_ADVICE_PATTERN = /(; |, and stays one until |\n?tally: [^\n`]*)`ceres .*|^the job exited with code 1: tally: /g;
/** @type {Record<string, string>} */
const UNDO_LABELS = {
  replace: "Undo the replacement", replaced: "Undo the replacement", confirm: "Undo the answer", withdraw: "Undo the withdrawal", delivery: "It is no delivery",
};

/** The ID of a correction has the name of the file that it corrects, not its own.
 * @type {Map<string, Sheet>} by sheet ID */
const knownSheets = new Map();

/** @param {Sheet[]} sheets @returns {void} */
export function recordNames(sheets) {
  for (const sheet of sheets) knownSheets.set(sheet.id, sheet);
}

/** Reads the file names of the sheets that the reason of sheet mentions.
 * @param {Sheet} sheet @returns {Promise<void>} */
export async function loadNames({ reason = "" }) {
  const ids = (reason.match(SHEET_ID_PATTERN) ?? []).filter((id) => !knownSheets.has(id));
  await Promise.all(ids.map(getSheet)).then(recordNames, console.error);
}

/** @param {string} quantity @param {string} unit @returns {string} */
export const formatQuantity = (quantity, unit) => (quantity ? `${quantity} ${unit}`.trim() : "none");

/** @param {Sheet | OtherSheet} sheet @returns {string} */
export const getName = ({ name, id }) => name ?? id;

/** @param {string[]} sites @returns {string} */
export const joinSites = (sites) => sites.slice(0, MAX_NAMED_SITES).join(", ") + (sites.length > MAX_NAMED_SITES ? ` and ${sites.length - MAX_NAMED_SITES} more` : "");

/** Shows the time on the sending node's clock, because phones differ in their time zones.
 * @param {import("./api.js").Origin & {sites?: string[]}} sheet @returns {string} */
function describeOrigin({ sites = [], sent_at: sentAt, device = "", device_name: deviceName, delivery }) {
  const sending = sentAt ? [delivery ? "delivery" : "stock count", sentAt.slice(0, 16).replace("T", " "), describeDevice(device, deviceName)] : [];
  return [joinSites(sites), ...sending].filter(Boolean).join(" · ");
}

/** @param {Sheet | undefined} sheet @param {boolean} isSheet @param {boolean} isCurrent @returns {[string, string]} the text and its severity */
function describeState(sheet, isSheet, isCurrent) {
  const notDone = isSheet ? "Not counted" : "No result";
  const reason = sheet?.reason?.replace(COMMAND_ADVICE_PATTERN, "").replace(SHEET_ID_PATTERN, (id, day, stem) => `${knownSheets.get(id)?.name ?? `a version of ${stem}`}${day === sheet.day ? "" : ` on ${day}`}`);
  switch (sheet?.state) {
    case undefined: return [`${notDone} yet: sending…`, ""];
    case "queued": return [`${notDone} yet: queued, not saved. The node sends it as soon as the mesh can take it.`, "warning"];
    case "pending": return [reason ? `Not counted yet: ${reason}.` : "Saved. Waiting for the result…", "warning"];
    case "committed": return ["Committed.", "ok"];
    case "counted":
      if (!isCurrent) return [`Its current state is unknown. When last read, it counted for ${sheet.day && sheet.day !== "none" ? sheet.day : "no day"}.`, "warning"];
      if (!sheet.day) return ["Committed under its own job ID, and so in no day's sum until headquarters assigns it a day.", "warning"];
      if (sheet.day === "none") return ["Not counted: it was assigned to no day's sum.", "warning"];
      return [`${sheet.repeated ? "Already counted" : "Counted"} for ${sheet.day}${reason ? `; ${reason}` : ""}.${sheet.provisional ? " The day's sum may still ask about it." : ""}`, reason ? "warning" : "ok"];
    case "replaced": case "withdrawn": case "duplicate": return [`${sheet.repeated ? "Already sent, and not counted" : "No longer counted"}: ${reason}.`, ""];
    case "undecided": return [`Not counted yet: ${reason}.`, "warning"];
    case "rejected": return hasOpenQuestions(sheet) ? ["Not counted yet: Ceres has questions about this sheet.", "warning"] : [`Not counted: ${reason}`, "error"];
    default: return [`${sheet?.other_id ? "Not corrected" : notDone}: ${reason}`, "error"];
  }
}

/** @param {Sheet} sheet @param {OtherSheet[]} others @param {string} pronoun @param {Decide} decide @returns {HTMLElement} */
function createAnswers(sheet, others, pronoun, decide) {
  const parameters = others.map(({ id }) => ["other_id", id]);
  const otherSites = others.flatMap((other) => other.other_sites ?? []);
  const needsConfirmation = others.some((other) => other.needs_other_sites);
  const replaceAtOwnSites = () => decide(() => decideSheet(sheet, "replacement", parameters));
  const replaceWhole = () => decide(async () => {
    const removed = await Promise.all(others.map(({ id }) => getSheet(id)));
    const isConfirmed = confirm(removed.map((other) => describeTotals(other, "leave the sum")).join("\n\n"));
    return isConfirmed ? decideSheet(sheet, "replacement", [...parameters, ["other_sites", "true"]]) : getSheet(sheet.id);
  });
  return createContainer("div", "controls", [
    createButton(`It replaces ${pronoun}`, needsConfirmation ? replaceWhole : replaceAtOwnSites),
    ...(otherSites.length > 0 && !needsConfirmation ? [createButton(`It also removes ${joinSites(otherSites)}`, replaceWhole)] : []),
    createButton(`It adds to ${pronoun}`, () => decide(() => decideSheet(sheet, "confirmation", parameters))),
  ]);
}

/** @param {Sheet} sheet @param {OtherSheet} other @param {Decide} decide @returns {HTMLElement} */
function createComparison(sheet, other, decide) {
  const rows = other.differences.map(({ site, item, unit, ...difference }) => (
    [`${site}, ${item}`, formatQuantity(difference.other_quantity, unit), formatQuantity(difference.quantity, unit)]));
  const omittedCount = other.difference_count - rows.length;
  return createContainer("div", "comparison", [
    createElement("h3", `Other sheet: ${getName(other)}`),
    createElement("p", describeOrigin(other), "hint"),
    rows.length > 0 ? createTable(["Differences", "That one", "This one"], rows) : createElement("p", "Both have the same totals."),
    createElement("p", omittedCount > 0 ? `${omittedCount} more totals differ.` : "", "hint"),
    createAnswers(sheet, [other], "that one", decide),
  ]);
}

/** A repaired file that is sent like a new one leaves the rejected one in the sum.
 * @param {Sheet} sheet @param {Decide} decide @returns {HTMLElement[]} */
function createRepairOffers(sheet, decide) {
  if (sheet.state !== "counted" || !sheet.name) return [];
  return [...knownSheets.values()].filter(({ state, name, day }) => state === "rejected" && name === sheet.name && day === sheet.day).map(({ id }) => {
    const offer = createContainer("div", "", []);
    // An answer or a repair counts a rejected sheet under a new ID, so the known state of the old ID may be stale.
    getSheet(id).then((latest) => {
      knownSheets.set(id, latest);
      if (latest.state !== "rejected") return offer.remove();
      offer.className = "notice warning";
      offer.append(
        createElement("span", "A rejected file with this name keeps the day incomplete."),
        createButton("This one repairs it", () => decide(() => decideSheet(sheet, "replacement", [["other_id", id]]))),
      );
    }, console.error);
    return offer;
  });
}

/** Fills in the state line of a card with the elements of createState, and keeps the card's focus and open result.
 * @param {HTMLElement} card @param {Sheet | undefined} sheet @param {boolean} isSheet @param {boolean} isCurrent @returns {void} */
export function updateState(card, sheet, isSheet, isCurrent) {
  const [text, severity] = describeState(sheet, isSheet, isCurrent);
  setText(/** @type {HTMLElement} */ (card.querySelector(".state")), text, `notice state ${severity}`);
}

/** @param {Sheet | undefined} sheet @param {Decide} decide @param {string} [cardKey] tells the cards of one sheet apart @returns {HTMLElement[]} */
export function createState(sheet, decide, cardKey = "") {
  const state = Object.assign(createElement("p", "", "state"), { role: "status" });
  if (!sheet) return [state];
  const others = sheet.others ?? [];
  return [
    createElement("p", sheet.origin ? describeSender(sheet.origin) : describeOrigin(sheet), "hint origin"),
    state,
    ...(sheet.omissions ?? []).filter((omission) => !isAnswerList(omission)).map((omission) => (
      createElement("p", /^(skipped|did not use) /.test(omission) ? `Left out: ${omission}` : `Note: ${omission}`, "notice warning"))),
    ...createQuestionForm(sheet, decide, cardKey),
    ...others.map((other) => createComparison(sheet, other, decide)),
    ...createRepairOffers(sheet, decide),
    ...(others.length > 1 ? [createAnswers(sheet, others, "all of them", decide)] : []),
  ];
}

/** @param {Sheet} sheet @param {string} effect @returns {string} */
function describeTotals(sheet, effect) {
  const lines = (sheet.totals ?? []).filter(({ site = "" }) => !sheet.replaced_sites?.includes(site)).map(({ site, item, quantity, unit }) => `${site}, ${item}: ${formatQuantity(quantity, unit)}`);
  if (lines.length > MAX_CONFIRMED_TOTALS) lines.splice(MAX_CONFIRMED_TOTALS, Infinity, `and ${lines.length - MAX_CONFIRMED_TOTALS} more`);
  return [`These totals of ${getName(sheet)} ${effect}, for everyone:`, ...lines].join("\n");
}

/** Shows the totals that leave the sum with sheet id and those that return, and asks.
 * @param {string} id @param {string} [restoredId] the sheet that replaces it, unless it is withdrawn @returns {Promise<boolean>} */
async function confirmRemoval(id, restoredId) {
  const sheet = await getSheet(id);
  const restored = await Promise.all((restoredId ? [restoredId] : sheet.replaced_ids ?? []).map(getSheet));
  // A sheet that a correction has put in question may have counted before.
  const hasTotals = sheet.state === "counted" || (sheet.state === "undecided" && sheet.last_decision?.action === "replace");
  const paragraphs = [...(hasTotals ? [describeTotals(sheet, "leave the sum")] : []), ...restored.map((other) => describeTotals(other, "return to the sum"))];
  return paragraphs.length === 0 || confirm(paragraphs.join("\n\n"));
}

/** @param {Sheet} sheet @returns {boolean} */
export const isCorrectable = ({ state, question = "" }) => ["counted", "rejected"].includes(state) || ["unknown_site", "row_dates", "changed_answer"].includes(question);

/** @param {Sheet} sheet @param {(fields: Partial<import("./uploads.js").Upload>) => void} send @returns {HTMLElement[]} */
export function createCorrectionButtons(sheet, send) {
  if (!isCorrectable(sheet)) return [];
  const file = Object.assign(document.createElement("input"), { type: "file", hidden: true });
  /** @type {Record<string, string>} */
  let answers = {};
  file.addEventListener("change", () => {
    if (file.files?.[0]) send({ program: SHEET_PROGRAM, name: file.files[0].name, content: file.files[0], answers: { replaces: sheet.id, ...answers } });
    file.value = "";
  });
  /** @param {string} label @param {Record<string, string>} chosen @returns {HTMLElement} */
  const offerFile = (label, chosen) => createButton(label, () => {
    answers = chosen;
    file.click();
  });
  const mayBeDelivery = sheet.sent_at && !sheet.delivery && !sheet.repeated && sheet.state === "counted";
  return [offerFile("Send a correction", {}), ...(mayBeDelivery ? [offerFile("Send it as a delivery instead", { add: "true" })] : []), file];
}

/** @param {Sheet} sheet @param {Decide} decide @returns {HTMLElement[]} */
export function createDecisionButtons(sheet, decide) {
  const { id, state, question, repeated, other_id: otherId = "", last_decision: decision } = sheet;
  /** @param {string} label @param {string} action @param {string[][]} [parameters] @param {string} [removedId] @returns {HTMLElement} */
  const offerDecision = (label, action, parameters, removedId) => createButton(label, () => (
    decide(async () => (!removedId || (await confirmRemoval(removedId, removedId === id ? undefined : id)) ? decideSheet(sheet, action, parameters) : getSheet(id)))));
  const buttons = [];
  if (state === "undecided" && [undefined, "other_day", "unknown_site", "withdrawn_version", "row_dates", "changed_answer", "conflict"].includes(question)) {
    const label = { other_day: "Count it on this day too", unknown_site: "The site's name is right" }[question ?? ""] ?? "Count it";
    buttons.push(offerDecision(label, "confirmation", [["question", question ?? ""]]));
  }
  if (state === "replaced") buttons.push(offerDecision("Restore this file", "replacement", [["other_id", otherId], ["other_sites", "true"]], otherId));
  // The card of a repetition shows another upload's sheet, so withdrawing it would not remove a copy.
  if (repeated && state === "counted") return buttons;
  if (decision && UNDO_LABELS[decision.action]) buttons.push(offerDecision(UNDO_LABELS[decision.action], "undo", [["decision", decision.id]]));
  const isUnfinishedUpload = state === "pending" && sheet.sent_at && sheet.reason;
  if (["counted", "undecided", "rejected"].includes(state) || isUnfinishedUpload) buttons.push(offerDecision("Withdraw", "withdrawal", [], id));
  return buttons;
}
