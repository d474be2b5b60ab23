// The form that repairs the rows of a sheet that tally has rejected.
import { createButton, createContainer, createElement, setText } from "./dom.js";
import { createField, refreshNames } from "./names.js";
import { checkMark } from "./quantity.js";

/** @typedef {{number: number, problem: string, key: string, cells: {title: string, role?: string, text: string}[]}} RejectedRow */

/** @param {RejectedRow} row @returns {{element: HTMLElement, listAnswers: () => string[], checkCells: () => string}} */
function createRowRepair({ number, problem, key, cells }) {
  const fields = cells.map(({ title, role = "", text }) => createField(title, role, text));
  const inputs = fields.map((field) => /** @type {HTMLInputElement} */ (field.control));
  const skip = Object.assign(document.createElement("input"), { type: "checkbox" });
  skip.addEventListener("change", () => inputs.forEach((input) => (input.disabled = skip.checked)));
  const element = createContainer("div", "comparison repair", [
    createElement("h3", `Row ${number}`), createElement("p", problem, "hint"), createContainer("div", "cells", fields),
    createContainer("label", "switch", [skip, createElement("span", "Leave out this row")]),
  ]);
  // An empty value would withdraw the answer, so a space empties a cell.
  const listChanges = () => inputs.flatMap(({ value }, index) => (value === cells[index].text ? [] : [`${key}:${index + 1}=${value || " "}`]));
  // The file's other rows would decide what a typed 1.250 means, and the person does not see them.
  const checkCells = () => inputs.map(({ name, value, disabled }, index) => (name === "quantity" && !disabled && value !== cells[index].text ? checkMark(value) : "")).join("");
  return { element, checkCells, listAnswers: () => (skip.checked ? [`${key}=skip`] : listChanges()) };
}

/** @param {RejectedRow[]} rows @param {(answers: string[]) => void} send @returns {HTMLElement[]} */
export function createRepairs(rows, send) {
  refreshNames();
  const repairs = rows.map(createRowRepair);
  const error = Object.assign(createElement("p", "", "notice error"), { hidden: true, role: "alert" });
  const button = createButton("Count it with these changes", () => {
    const answers = repairs.flatMap(({ listAnswers }) => listAnswers());
    const problem = answers.length > 0 ? repairs.map(({ checkCells }) => checkCells()).find(Boolean) : "Change a cell, or leave out a row.";
    setText(error, problem ?? "");
    if (!problem) send(answers);
  });
  return [...repairs.map(({ element }) => element), error, createContainer("div", "controls", [Object.assign(button, { className: "primary" })])];
}
