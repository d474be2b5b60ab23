// The questions of tally about a sheet. An answer holds for everyone, and the sheet is counted once none is open.
import { ApiError, sendBlob } from "./api.js";
import { createButton, createContainer, createElement } from "./dom.js";
import { createRepairs } from "./repair.js";
import { getSheet } from "./transfer.js";

/** @typedef {import("./api.js").Sheet} Sheet */
/** @typedef {{answer: string, text: string, for_file?: boolean}} Choice */
/** @typedef {{text: string, choices: Choice[], answer?: string, disputed_answers?: string[]}} Question */
/** @typedef {{questions: Question[], seen?: string[], error?: string, rejected_rows?: import("./repair.js").RejectedRow[], sheet?: Sheet}} Questionnaire */
/** @typedef {{element: HTMLElement, sheet: Sheet, decide: import("./sheet.js").Decide, file?: Blob, current?: Questionnaire, isBusy?: boolean}} Form */

// Parts of the node's messages.
const COMMAND_MENTION = "`ceres answer";
const QUESTION_PREFIX = "tally: question: ";
const USED_ANSWERS_PREFIX = "used the answers ";
const ROW_ERROR_PATTERN = /\brow \d+(: | writes )/;
const MAX_FORM_COUNT = 200;

/** A form outlives its card, which each new sum replaces.
 * @type {Map<string, Form>} by the card's key, the sheet's ID and its state */
const forms = new Map();

/** @param {Sheet} sheet @returns {boolean} */
export const hasOpenQuestions = ({ state, reason = "" }) => state === "rejected" && reason.includes(QUESTION_PREFIX);

/** @param {string} omission @returns {boolean} */
export const isAnswerList = (omission) => omission.startsWith(USED_ANSWERS_PREFIX);

/** @param {Form} form @param {string[][]} parameters @returns {Promise<Questionnaire>} */
function postQuestions({ sheet, file, current }, parameters) {
  const seen = (current?.seen ?? []).map((hash) => ["seen", hash]);
  return sendBlob("POST", `/v1/questions?${new URLSearchParams([["sheet", sheet.id], ...seen, ...parameters])}`, file);
}

/** Sends parameters, and shows the questions that the node then has, or the sheet that it has counted.
 * @param {Form} form @param {string[][]} parameters @returns {Promise<void>} */
async function updateForm(form, parameters) {
  if (form.isBusy) return;
  form.isBusy = true;
  form.element.ariaBusy = "true";
  /** @type {HTMLElement[]} */
  let notices = [];
  try {
    form.current = await postQuestions(form, parameters);
    const { sheet } = form.current;
    if (sheet) form.decide(() => getSheet(sheet.id));
  } catch (error) {
    const needsFile = error instanceof ApiError && !form.current && [400, 404].includes(error.status);
    const message = needsFile && !form.file ? "The mesh has not kept this sheet's file." : `Error: ${/** @type {Error} */ (error).message}`;
    notices = [createElement("p", message, "notice error"), ...(needsFile ? createFilePicker(form) : [createButton("Try again", () => updateForm(form, parameters))])];
  }
  form.isBusy = false;
  form.element.ariaBusy = "false";
  form.element.replaceChildren(...notices, ...(form.current ? createQuestions(form, form.current) : []));
}

/** @param {Form} form @returns {HTMLElement[]} */
function createFilePicker(form) {
  const input = Object.assign(document.createElement("input"), { type: "file", hidden: true });
  input.addEventListener("change", () => updateForm(Object.assign(form, { file: input.files?.[0] }), []));
  return [createButton("Choose the same file again", () => input.click()), input];
}

/** @param {Form} form @param {Question} question @returns {HTMLElement} */
function createQuestion(form, { text, choices, answer: currentAnswer, disputed_answers: disputedAnswers = [] }) {
  const buttons = choices.map(({ answer, text: label, for_file: isForFile }) => (answer === currentAnswer
    ? createElement("p", `The answer is: ${label}`, "notice ok")
    : createButton(isForFile ? `${label} (this file only)` : label, () => updateForm(form, [["answer", answer], ["recount", "true"]]))));
  const disputed = choices.filter(({ answer }) => disputedAnswers.includes(answer)).map((choice) => `"${choice.text}"`);
  return createContainer("div", "comparison question", [
    createElement("h3", text),
    ...(disputed.length > 0 ? [createElement("p", `People have answered differently: ${disputed.join(" and ")}. Your answer replaces theirs.`, "notice warning")] : []),
    createContainer("div", "controls", buttons),
  ]);
}

/** Shows one open question at a time, because its answer can settle or change the others.
 * @param {Form} form @param {Questionnaire} questionnaire @returns {HTMLElement[]} */
function createQuestions(form, { questions, error, sheet, rejected_rows: rejectedRows = [] }) {
  const open = questions.filter(({ answer }) => !answer);
  const answered = questions.filter(({ answer }) => answer);
  const history = Object.assign(createContainer("details", "", [
    createElement("summary", `Change an answer (${answered.length})`), ...answered.map((question) => createQuestion(form, question)),
  ]), { open: open.length === 0 && (form.sheet.state === "counted" || Boolean(error) && rejectedRows.length === 0) });
  const isCountable = open.length === 0 && !error && !sheet && form.sheet.state !== "counted";
  return [
    ...open.slice(0, 1).map((question) => createQuestion(form, question)),
    ...(open.length > 1 ? [createElement("p", `Questions after this one: ${open.length - 1}.`, "hint")] : []),
    ...(rejectedRows.length > 0 ? createRepairs(rejectedRows, (answers) => updateForm(form, [...answers.map((answer) => ["answer", answer]), ["recount", "true"]])) : []),
    ...(error && rejectedRows.length === 0 ? [createElement("p", `${answered.length > 0 ? "With these answers it cannot be counted" : "The file must be edited"}: ${error}`, "notice error")] : []),
    ...(isCountable ? [createButton("Count it with the current answers", () => updateForm(form, [["recount", "true"]]))] : []),
    ...(answered.length > 0 ? [history] : []),
    ...(questions.some(({ choices }) => !choices[0].for_file) ? [createElement("p", "An answer holds on every device, for all sheets with these column titles.", "hint")] : []),
  ];
}

/** Returns the form of a sheet that has or had questions. It asks the node only when a person opens it, because that lists the mesh.
 * @param {Sheet} sheet @param {import("./sheet.js").Decide} decide @param {string} cardKey tells the cards of one sheet apart @returns {HTMLElement[]} */
export function createQuestionForm(sheet, decide, cardKey) {
  const needsAnswer = ["rejected", "undecided"].includes(sheet.state) && Boolean(sheet.reason?.includes(COMMAND_MENTION));
  const needsRepair = sheet.state === "rejected" && !hasOpenQuestions(sheet) && ROW_ERROR_PATTERN.test(sheet.reason ?? "");
  if (!needsAnswer && !needsRepair && !(sheet.state === "counted" && sheet.omissions?.some(isAnswerList))) return [];
  const key = JSON.stringify([cardKey, sheet.id, sheet.state]);
  const form = forms.get(key) ?? { element: createContainer("div", "questions", []), sheet, decide };
  if (!forms.has(key)) {
    if (forms.size >= MAX_FORM_COUNT) forms.delete(forms.keys().next().value ?? "");
    const label = needsRepair ? "Repair the rows" : hasOpenQuestions(sheet) ? "Answer the questions" : "Review the answers";
    form.element.append(createButton(label, () => updateForm(form, [])));
  }
  forms.set(key, Object.assign(form, { sheet, decide }));
  return [form.element];
}
