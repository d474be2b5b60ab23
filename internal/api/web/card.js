// The card of one upload: its state, its output, and the buttons that settle it.
import { formatIdQuery, requestJson, sendRequest } from "./api.js";
import { createButton, createContainer, createElement } from "./dom.js";
import { createDecisionButtons, createState } from "./sheet.js";
import { SHEET_PROGRAM } from "./transfer.js";

/** @typedef {import("./uploads.js").Upload} Upload */
/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {object} Actions
 * @property {(upload: Upload, answers: Record<string, string>) => void} resend
 * @property {(upload: Upload, request: () => Promise<Sheet>) => void} decide
 * @property {(fields: Partial<Upload>, file: File) => void} addUpload
 * @property {(upload: Upload) => void} removeUpload */

const MAX_PREVIEW_SIZE = 64 * 2 ** 10;

/** @param {Upload} upload @param {Sheet} result @param {Actions} actions @returns {HTMLElement[]} */
function createControls(upload, result, actions) {
  const hide = createButton("Hide", () => actions.removeUpload(upload));
  if (result.question === "unknown_day") {
    const day = Object.assign(document.createElement("input"), { type: "date", ariaLabel: "Day", required: true });
    return [day, createButton("Count it for this day", () => day.reportValidity() && actions.resend(upload, { day: day.value, confirm_day: "true" })), hide];
  }
  const file = Object.assign(document.createElement("input"), { type: "file", hidden: true });
  file.addEventListener("change", () => {
    if (file.files?.[0]) actions.addUpload({ program: SHEET_PROGRAM, answers: { replaces: result.id } }, file.files[0]);
    file.value = "";
  });
  const isCorrectable = ["counted", "rejected"].includes(result.state) || result.question === "unknown_site";
  return [
    ...(isCorrectable ? [createButton("Send a correction", () => file.click()), file] : []),
    ...createDecisionButtons(result, (request) => actions.decide(upload, request)),
    ...(["pending", "queued", "undecided", "rejected"].includes(result.state) ? [] : [hide]),
  ];
}

/** Indents JSON, and abbreviates the coordinates of a line. @param {string} text @returns {string} */
function formatOutput(text) {
  try {
    const abbreviate = (/** @type {string} */ key, /** @type {unknown} */ value) => (
      key === "coordinates" && Array.isArray(value) && Array.isArray(value[0]) ? `${value.length} points; download them` : value);
    return text.startsWith("{") ? JSON.stringify(JSON.parse(text), abbreviate, 1) : text;
  } catch {
    return text;
  }
}

/** @param {string} id @returns {Promise<HTMLElement[]>} */
async function createOutput(id) {
  /** @type {[import("./api.js").Job, ArrayBuffer]} */
  const [{ outcome }, output] = await Promise.all([
    requestJson(`/v1/jobs/${formatIdQuery(id)}`),
    sendRequest(`/v1/jobs//output${formatIdQuery(id)}`).then((response) => response.arrayBuffer()),
  ]);
  const preview = new TextDecoder().decode(output.slice(0, MAX_PREVIEW_SIZE), { stream: true });
  const isText = !/[\0\uFFFD]/.test(preview);
  const text = output.byteLength > MAX_PREVIEW_SIZE ? `${preview}\n… (truncated; download the rest)` : formatOutput(preview);
  const link = Object.assign(createElement("a", `Download ${output.byteLength.toLocaleString()} bytes`, "button"), {
    href: URL.createObjectURL(new Blob([output], { type: "application/octet-stream" })),
    download: isText ? "output.txt" : "output.bin",
  });
  return [...[outcome?.stderr ?? "", isText ? text : ""].filter(Boolean).map((part) => createElement("pre", part)), link];
}

/** @param {string} id @param {boolean} isOpen @returns {HTMLElement} */
function createOutputDetails(id, isOpen) {
  const details = document.createElement("details");
  const summary = createElement("summary", "Output");
  details.append(summary);
  details.addEventListener("toggle", async () => {
    if (!details.open || details.querySelector("a")) return;
    details.replaceChildren(summary, ...(await createOutput(id).catch((error) => [createElement("p", error.message, "notice error")])));
  });
  return Object.assign(details, { open: isOpen });
}

/** @param {HTMLElement} card @param {Upload} upload @param {Actions} actions @returns {void} */
export function renderCard(card, upload, actions) {
  const { result } = upload;
  // A card that is unchanged keeps its focus, and is not read aloud again.
  const signature = JSON.stringify([result, upload.problem]);
  if (card.dataset.signature === signature) return;
  card.dataset.signature = signature;
  card.className = "card upload";
  const hasOutput = result && !["queued", "pending", "refused", "rejected"].includes(result.state) && result.question !== "unknown_day";
  card.replaceChildren(
    createElement("h2", upload.name || result?.name || upload.id),
    ...createState(result, (request) => actions.decide(upload, request)),
    ...(upload.problem ? [createElement("p", `Error: ${upload.problem}`, "notice error")] : []),
    createContainer("div", "controls", result ? createControls(upload, result, actions) : []),
    ...(hasOutput ? [createOutputDetails(result.id, !card.previousSibling && !(result.others && result.sent_at))] : []),
    createElement("p", result?.id ?? "", "hint job-id"),
  );
}
