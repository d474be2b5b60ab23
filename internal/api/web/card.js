// The card of one upload: its state, its output, and the buttons that settle it.
import { createButton, createContainer, createElement } from "./dom.js";
import { editEntry } from "./entry.js";
import { isRecent, MAX_AGE_MS } from "./freshness.js";
import { createOutputDetails } from "./output.js";
import { createCorrectionButtons, createDecisionButtons, createState, isCorrectable, updateState } from "./sheet.js";
import { SHEET_PROGRAM } from "./transfer.js";

/** @typedef {import("./uploads.js").Upload} Upload */
/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {object} Actions
 * @property {(upload: Upload, answers: Record<string, string>) => void} resend
 * @property {(upload: Upload, request: () => Promise<Sheet>) => void} decide
 * @property {(fields: Partial<Upload>) => void} addUpload
 * @property {(upload: Upload) => void} removeUpload */

/** Offers what a person may mean by sending a known file as a delivery.
 * @param {Upload} upload @param {Sheet} result @param {Actions} actions @returns {HTMLElement[]} */
function createDeliveryButtons(upload, result, actions) {
  const { name, content, answers } = upload;
  if (!result.repeated || !content || answers.add !== "true" || answers.replaces) return [];
  if (result.delivery) return [createButton("It is another delivery", () => actions.resend(upload, { separate: "true" }))];
  const correction = { program: SHEET_PROGRAM, name, content, answers: { replaces: result.id, add: "true" } };
  return [createButton("Make it a delivery", () => actions.addUpload(correction))];
}

/** @param {Upload} upload @param {import("./entry.js").Entry} entry @param {Sheet} result @returns {HTMLElement[]} */
function createEditButtons({ name }, entry, result) {
  if (result.state === "refused") return [createButton("Edit the rows", () => editEntry(entry, entry.target))];
  return isCorrectable(result) ? [createButton("Edit the rows", () => editEntry(entry, { id: result.id, name }))] : [];
}

/** @param {Upload} upload @param {Sheet} result @param {Actions} actions @returns {HTMLElement[]} */
function createControls(upload, result, actions) {
  const hide = createButton(upload.photo ? "Remove from list and ranking" : "Hide", () => actions.removeUpload(upload));
  if (result.question === "unknown_day") {
    const day = Object.assign(document.createElement("input"), { type: "date", ariaLabel: "Day", required: true });
    day.value = upload.answers.day ?? "";
    // Only a day that the node has already asked about is confirmed.
    const resend = () => actions.resend(upload, { day: day.value, confirm_day: String(day.value === upload.answers.day) });
    return [day, createButton("Count it for this day", () => day.reportValidity() && resend()), hide];
  }
  if (result.isResendable) return [createButton("Send it again", () => actions.resend(upload, {})), hide];
  return [
    ...(upload.entry ? createEditButtons(upload, upload.entry, result) : createCorrectionButtons(result, actions.addUpload)),
    ...createDeliveryButtons(upload, result, actions),
    ...createDecisionButtons(result, (request) => actions.decide(upload, request)),
    ...(["pending", "queued", "undecided", "rejected"].includes(result.state) ? [] : [hide]),
  ];
}

/** @param {HTMLElement} card @param {Upload} upload @returns {void} */
export function showCardState(card, upload) {
  updateState(card, upload.result, upload.program === SHEET_PROGRAM || Boolean(upload.result?.day), isRecent(upload.readTime, MAX_AGE_MS.sheet));
}

/** @param {HTMLElement} card @param {Upload} upload @param {Actions} actions @returns {void} */
export function renderCard(card, upload, actions) {
  const { result } = upload;
  // A card that is unchanged keeps its focus, and is not read aloud again.
  const signature = JSON.stringify([result, upload.problem, upload.sentFraction]);
  if (card.dataset.signature === signature) return showCardState(card, upload);
  card.dataset.signature = signature;
  card.className = "card upload";
  const hasOutput = result && !["queued", "pending", "refused", "rejected"].includes(result.state) && result.question !== "unknown_day";
  // The node says this only in its first response.
  const ignoresDelivery = upload.answers.add === "true" && result?.sent_at && !result.delivery;
  card.replaceChildren(
    createElement("h2", upload.name || result?.name || upload.id),
    ...createState(result, (request) => actions.decide(upload, request), upload.key),
    ...(ignoresDelivery ? [createElement("p", "The delivery tick had no effect: this file stays a stock count.", "notice warning")] : []),
    ...(upload.sentFraction ? [Object.assign(document.createElement("progress"), { value: upload.sentFraction, ariaLabel: "Sent so far" })] : []),
    ...(upload.problem ? [createElement("p", `Error: ${upload.problem}`, "notice error")] : []),
    createContainer("div", "controls", result ? createControls(upload, result, actions) : []),
    ...(hasOutput ? [createOutputDetails(upload, result, !card.previousSibling && !(result.others && result.sent_at))] : []),
    createElement("p", result?.id ?? "", "hint job-id"),
  );
  showCardState(card, upload);
}
