// The card of one upload: its state, its output, and the buttons that settle it.
import { formatIdQuery, requestJson, sendRequest } from "./api.js";
import { createElement } from "./dom.js";
import { SHEET_PROGRAM, getDay } from "./transfer.js";

/** @typedef {import("./uploads.js").Upload} Upload */
/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {object} Actions
 * @property {(upload: Upload, answers: Record<string, string>) => void} resend
 * @property {(upload: Upload, action: "confirmation" | "withdrawal") => void} settle
 * @property {(fields: Partial<Upload>, file: File) => void} addUpload
 * @property {(upload: Upload) => void} removeUpload */

const MAX_PREVIEW_SIZE = 64 * 2 ** 10;

/** @param {Sheet | undefined} result @returns {[string, string]} the text and its severity */
function describeResult(result) {
  const day = result?.assigned_day ?? getDay(result?.id ?? "");
  switch (result?.state) {
    case undefined: return ["Not counted yet: sending…", ""];
    case "queued": return ["Not counted yet: queued, not saved. The node sends it when the mesh is available.", "warning"];
    case "pending": return ["Saved. Waiting for the result…", "warning"];
    case "committed": return ["Committed.", "ok"];
    case "counted":
      if (!day) return ["Committed under its own job ID, and so in no day's sum until headquarters assigns it a day.", "warning"];
      if (day === "none") return ["Not counted: it was assigned to no day's sum.", "warning"];
      return [`${result.repeated ? "Already counted" : "Counted"} for ${day}${result.reason ? `; ${result.reason}` : ""}.`, result.reason ? "warning" : "ok"];
    case "replaced": case "withdrawn": return [`${result.repeated ? "Already sent" : "No longer counted"}: ${result.reason}.`, ""];
    case "undecided":
      if (result.question === "other_day") return [`Already counted for ${day ?? result.id}, so it was not counted again.`, "warning"];
      return [`Not counted yet: ${result.reason}.`, "warning"];
    default: return [`Not counted: ${result?.reason}`, "error"];
  }
}

/** @param {string} label @param {() => void} handle @returns {HTMLElement} */
function createButton(label, handle) {
  const button = createElement("button", label);
  button.addEventListener("click", handle);
  return button;
}

/** @param {Upload} upload @param {Sheet} result @param {Actions} actions @returns {HTMLElement[]} */
function createControls(upload, result, actions) {
  /** @param {string} label @param {Record<string, string>} answers @returns {HTMLElement[]} */
  const offerAnswer = (label, answers) => (upload.content ? [createButton(label, () => actions.resend(upload, answers))] : []);
  const replaces = result.other_id ?? "";
  const separate = createButton("It is a different sheet", () => actions.settle(upload, "confirmation"));
  const withdraw = createButton("Withdraw", () => {
    if (confirm(`Remove ${upload.name || result.id} from the sum?`)) actions.settle(upload, "withdrawal");
  });
  const hide = createButton("Hide", () => actions.removeUpload(upload));
  const file = Object.assign(document.createElement("input"), { type: "file", hidden: true });
  file.addEventListener("change", () => {
    if (file.files?.[0]) actions.addUpload({ program: SHEET_PROGRAM, answers: { replaces: result.id } }, file.files[0]);
    file.value = "";
  });
  const correct = [createButton("Send a correction", () => file.click()), file];
  const day = Object.assign(document.createElement("input"), { type: "date", ariaLabel: "Day", required: true });

  switch (result.question ?? result.state) {
    case "pending": case "queued": return [];
    case "counted": return [...correct, withdraw, hide];
    case "rejected": return [...correct, withdraw];
    case "replaced": case "withdrawn": return [...offerAnswer("Restore this file", { replaces }), hide];
    case "known_name": return [...offerAnswer("It is a correction", { replaces }), separate, withdraw];
    case "other_sites": return [...offerAnswer("Replace it anyway", { replaces, other_sites: "true" }), separate, withdraw];
    case "already_corrected": return [...offerAnswer("Replace that correction", { replaces }), withdraw];
    case "other_day": return [...offerAnswer("The stock is the same: count it again", { again: "true" }), hide];
    case "unknown_day": return [day, createButton("Count it for this day", () => day.reportValidity() && actions.resend(upload, { day: day.value }))];
    default: return [hide];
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
  const text = output.byteLength > MAX_PREVIEW_SIZE ? `${preview}\n… (truncated; download the rest)` : preview;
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
  const [text, severity] = describeResult(result);
  // A card that is unchanged keeps its focus, and is not read aloud again.
  const signature = JSON.stringify([result, upload.problem]);
  if (card.dataset.signature === signature) return;
  card.dataset.signature = signature;
  card.className = "card upload";
  const controls = createElement("div", "", "controls");
  controls.append(...(result ? createControls(upload, result, actions) : []));
  const hasOutput = result && !["queued", "pending", "refused", "rejected"].includes(result.state) && result.question !== "unknown_day";
  card.replaceChildren(
    createElement("h2", upload.name || upload.id),
    Object.assign(createElement("p", text, `notice state ${severity}`), { role: "status" }),
    ...(upload.problem ? [createElement("p", `Error: ${upload.problem}`, "notice error")] : []),
    controls,
    ...(hasOutput ? [createOutputDetails(result.id, !card.previousSibling)] : []),
    createElement("p", result?.id ?? "", "hint job-id"),
  );
}
