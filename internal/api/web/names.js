// The sites, items and units that the mesh uses, as suggestions. The browser keeps them for a node that is cut off.
import { getElement } from "./dom.js";
import { callNode } from "./transfer.js";

/** @typedef {{sites: string[], items: {item: string, unit: string}[], units: string[]}} Names */

const STORAGE_KEY = "ceres-names";
const USUAL_UNITS = ["kg", "l", "pcs", "bags", "boxes"];
const MAX_NAME_COUNT = 6000;

/** @template T @param {string} key @param {T} fallback @returns {T} */
export function readStored(key, fallback) {
  try {
    return JSON.parse(localStorage.getItem(key) ?? "null") ?? fallback;
  } catch {
    return fallback;
  }
}

/** A full storage loses only suggestions or a draft.
 * @param {string} key @param {unknown} value @returns {void} */
export function writeStored(key, value) {
  try {
    localStorage.setItem(key, JSON.stringify(value));
  } catch (error) {
    console.error(error);
  }
}

/** @type {Names} */
let names = readStored(STORAGE_KEY, { sites: [], items: [], units: [] });

let lastAnswer = "";

/** Is close to the node's comparison of names, and decides no total.
 * @param {string} name @returns {string} */
export const foldName = (name) => name.normalize("NFKC").toLowerCase().replace(/(\d)[.,](?=\d)/g, "$1\0").replace(/[\s\p{P}]/gu, "");

/** @template T @param {T[]} values @param {(value: T) => string} getName @returns {T[]} the last value with each name */
const keepDistinct = (values, getName) => [...new Map(values.map((value) => [foldName(getName(value)), value])).values()].slice(-MAX_NAME_COUNT);

/** @param {Names} added @returns {void} */
export function addNames(added) {
  names = {
    sites: keepDistinct([...names.sites, ...added.sites], String),
    items: keepDistinct([...names.items, ...added.items], ({ item }) => item),
    units: keepDistinct([...USUAL_UNITS, ...names.units, ...added.units].filter(Boolean), String),
  };
  writeStored(STORAGE_KEY, names);
  for (const [role, texts] of Object.entries({ site: names.sites, item: names.items.map(({ item }) => item), unit: names.units })) {
    getElement(`${role}-names`).replaceChildren(...texts.map((text) => new Option(text)));
  }
}

/** Replaces the stored names with the node's, so that a corrected misspelling is no longer offered.
 * @returns {Promise<void>} */
export async function refreshNames() {
  addNames({ sites: [], items: [], units: [] });
  /** @type {Names | void} */
  const latest = await callNode("GET", "/v1/names").catch(console.error);
  // An answer that the node has reused lacks what was typed here since.
  if (!latest || JSON.stringify(latest) === lastAnswer) return;
  lastAnswer = JSON.stringify(latest);
  if (latest.items.length > 0) names = { sites: [], items: [], units: [] };
  addNames(latest);
}

/** @param {string} item @returns {string} the unit that most sheets give item, or "" */
export function getUsualUnit(item) {
  const key = foldName(item);
  return names.items.find((used) => foldName(used.item) === key)?.unit ?? "";
}

/** @param {string} site @returns {boolean} whether other sites are known, and site is not */
export function isNewSite(site) {
  const key = foldName(site);
  return key !== "" && names.sites.length > 0 && !names.sites.some((used) => foldName(used) === key);
}

/** @param {string} label @param {string} role of the sheet's column, or "" @param {string} value @returns {HTMLLabelElement} */
export function createField(label, role, value) {
  const input = Object.assign(document.createElement("input"), { value, name: role, maxLength: 200, autocomplete: "off", dir: "auto" });
  if (["site", "item", "unit"].includes(role)) input.setAttribute("list", `${role}-names`);
  if (role === "quantity") input.inputMode = "decimal";
  if (role === "unit") input.autocapitalize = "off";
  const field = Object.assign(document.createElement("label"), { className: `${role}-field` });
  field.append(label, input);
  return field;
}
