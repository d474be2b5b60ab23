// The files that are published for all jobs: choosing them, publishing one and reading one.
import { ApiError, generateId, requestJson, sendBlob, sendRequest } from "./api.js";
import { createContainer, createElement, getElement, getInput, handleSubmit, showText } from "./dom.js";
import { describeSender, formatSize } from "./format.js";
import { isRecent, MAX_AGE_MS } from "./freshness.js";

/** @typedef {{name: string, kind: string, digest: string, size: number, version: number, origin?: import("./api.js").JobOrigin}} SharedFile */

const MAP_NAME = /road|flood|\.(osm|xml|(geo)?json)$/i;
const MAP_CONTENT = /"(features|geometry|coordinates|elements)"\s*:|<osm[\s>]/;
const MAX_SNIFFED_SIZE = 64 * 2 ** 10;
const REQUEST_TIMEOUT_MS = 5000;
/** The node fetches a whole file before it answers, and an aborted request discards that transfer. 8 MiB take this long at 0.56 Mbit/s. */
const SNIFF_TIMEOUT_MS = 120_000;
/** The check of a file of up to this size does not wait for larger ones. */
const MAX_SMALL_FILE_SIZE = 2 ** 20;

/** @type {SharedFile[]} as of the last refresh */
export let sharedFiles = [];
/** @type {Map<string, boolean>} the user's choices by name, for the selected program */
const choices = new Map();
let selectsMaps = false;
/** @type {number | undefined} of sharedFiles */
let readTime;
/** @type {Map<string, boolean>} whether content matches MAP_CONTENT, by its digest */
const sniffResults = new Map();
/** @type {Record<"small" | "large", Map<string, {promise: Promise<void>, controller: AbortController}>>} the running and queued calls of sniffContent by digest, in order */
const sniffQueues = { small: new Map(), large: new Map() };
/** @type {Set<string>} the digests of the large files that a route has waited for. No other route aborts their calls of sniffContent. */
const awaitedDigests = new Set();
/** Changes with the form, so that pressing Publish again after an error publishes once. */
let publicationId = generateId();

/** @returns {boolean} */
export const isListCurrent = () => isRecent(readTime, MAX_AGE_MS.maps);

/** @param {SharedFile} file @returns {boolean} */
const hasMapName = ({ name, origin }) => MAP_NAME.test(name) || MAP_NAME.test(origin?.file ?? "");

/** An input is a map until its content shows otherwise, because a version may have no file name.
 * @param {SharedFile} file @returns {boolean} */
export const isMap = (file) => file.kind === "input" && (hasMapName(file) || sniffResults.get(file.digest) !== false);

/** @param {SharedFile} file @returns {boolean} whether isMap only assumes that file is a map */
export const isUnclassified = (file) => !hasMapName(file) && !sniffResults.has(file.digest);

/** @typedef {{choices: Map<string, boolean>, selectsMaps: boolean}} InputSelection */

/** @returns {InputSelection} */
export const copySelection = () => ({ choices: new Map(choices), selectsMaps });

/** A route uses every map unless the user says otherwise, because one that omits a flood layer is unsafe.
 * @param {SharedFile} file @param {InputSelection} [selection] @returns {boolean} */
const isSelected = (file, selection = { choices, selectsMaps }) => selection.choices.get(file.name) ?? (selection.selectsMaps && isMap(file));

/** @returns {SharedFile[]} */
const listInputs = () => sharedFiles.filter(({ kind }) => kind === "input");

/** @param {InputSelection} selection @returns {SharedFile[]} */
export const listSelectedInputs = (selection) => listInputs().filter((file) => isSelected(file, selection));

/** @returns {void} */
function renderChoices() {
  getElement("shared-list").replaceChildren(...listInputs().map((file) => {
    const checkbox = Object.assign(document.createElement("input"), { type: "checkbox", value: file.name, checked: isSelected(file) });
    checkbox.addEventListener("change", () => choices.set(file.name, checkbox.checked));
    const details = [formatSize(file.size), ...(file.origin ? [describeSender(file.origin)] : [])].join(" · ");
    return createContainer("label", "switch", [checkbox, createContainer("span", "", [createElement("span", file.name), createElement("small", details)])]);
  }));
}

/** @param {boolean} isRoute @returns {void} */
export function resetChoices(isRoute) {
  selectsMaps = isRoute;
  choices.clear();
  renderChoices();
}

/** Keeps the last list if the mesh does not answer.
 * @param {boolean} [isPolling] @returns {Promise<void>} */
export async function refreshSharedFiles(isPolling = false) {
  const startTime = Date.now();
  try {
    /** @type {{files: SharedFile[]}} */
    const { files } = await requestJson(`/v1/shared?poll=${isPolling}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (isRecent(readTime, Date.now() - startTime)) return; // a later request has finished first
    readTime = startTime;
    showText("shared-error", "");
    if (JSON.stringify(files) === JSON.stringify(sharedFiles)) return;
    sharedFiles = files;
    renderChoices();
  } catch {
    readTime = undefined;
    showText("shared-error", "The list of published files cannot be read now, so it may lack some.");
  }
}

/** @param {SharedFile} file @param {AbortController} controller @returns {Promise<void>} */
async function sniffContent({ digest }, controller) {
  setTimeout(() => controller.abort(), SNIFF_TIMEOUT_MS);
  const { body } = await sendRequest(`/v1/shared/${digest}`, { signal: controller.signal });
  const reader = /** @type {ReadableStream} */ (body).pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  while (text.length < MAX_SNIFFED_SIZE) {
    const { done, value } = await reader.read();
    if (done) break;
    text += value;
  }
  await reader.cancel();
  // Without its zero bytes, ASCII in UTF-16 matches too.
  sniffResults.set(digest, MAP_CONTENT.test(text.slice(0, MAX_SNIFFED_SIZE).replaceAll("\0", "")));
  renderChoices();
}

/** Waits up to REQUEST_TIMEOUT_MS for sniffContent, which continues afterwards. Each of sniffQueues runs one call at a time, because a browser has only six connections to the node.
 * @param {SharedFile} file @returns {Promise<void>} */
function classifyFile(file) {
  const pendingSniffs = file.size <= MAX_SMALL_FILE_SIZE ? sniffQueues.small : sniffQueues.large;
  if (!pendingSniffs.has(file.digest)) {
    const [controller, predecessors] = [new AbortController(), [...pendingSniffs.values()].map(({ promise }) => promise)];
    const promise = Promise.allSettled(predecessors).then(() => sniffContent(file, controller)).finally(() => pendingSniffs.delete(file.digest));
    pendingSniffs.set(file.digest, { promise, controller });
  }
  return new Promise((resolve, reject) => {
    pendingSniffs.get(file.digest)?.promise.then(resolve, reject);
    setTimeout(reject, REQUEST_TIMEOUT_MS, new ApiError(0, "its download has not finished"));
  });
}

/** Refreshes the list, and finds out which of its inputs are maps.
 * @param {boolean} [isPolling] @returns {Promise<void>} */
export async function refreshMaps(isPolling) {
  await refreshSharedFiles(isPolling);
  await Promise.allSettled(listInputs().filter(isUnclassified).sort((left, right) => left.size - right.size).map(classifyFile));
}

/** Aborts the checks of the large files that no route has waited for, if files has a large one. A later refreshMaps repeats them.
 * @param {SharedFile[]} files @returns {void} */
function prioritizeFiles(files) {
  const largeFiles = files.filter(({ size }) => size > MAX_SMALL_FILE_SIZE);
  if (largeFiles.length === 0) return;
  for (const { digest } of largeFiles) awaitedDigests.add(digest);
  for (const [digest, { controller }] of sniffQueues.large) {
    if (!awaitedDigests.has(digest)) controller.abort();
  }
}

/** Removes the unclassifiedInputs that are no maps. While one is unreadable it throws an error that is retried.
 * @param {import("./uploads.js").Upload} upload @returns {Promise<string[][]>} */
export async function resolveParameters({ parameters = [], unclassifiedInputs = [] }) {
  const uncheckedFiles = unclassifiedInputs.filter(isUnclassified);
  prioritizeFiles(uncheckedFiles);
  await Promise.all(uncheckedFiles.map((file) => classifyFile(file).catch((error) => {
    throw new ApiError(error.status ?? 0, `cannot check whether ${file.name} is a map: ${error.message}`);
  })));
  const omittedReferences = unclassifiedInputs.filter((file) => !isMap(file)).flatMap(({ name, digest }) => [name, digest]);
  return parameters.filter(([key, value]) => key !== "shared" || !omittedReferences.includes(value));
}

/** @param {string} digest @returns {Promise<Blob>} */
export const readSharedFile = async (digest) => (await sendRequest(`/v1/shared/${digest}`)).blob();

/** @returns {Promise<void>} */
async function publishFile() {
  const [name, file] = [getInput("publish-name").value, /** @type {File} */ (getInput("publish-file").files?.[0])];
  await refreshSharedFiles();
  if (sharedFiles.some((published) => published.name === name) && !confirm(`${file.name} replaces ${name}, for everyone.`)) return;
  const showFraction = (/** @type {number} */ fraction) => showText("publish-state", `Sending ${file.name}: ${Math.floor(100 * fraction)}%`, "notice");
  /** @type {SharedFile} */
  const { version } = await sendBlob("PUT", `/v1/shared/${name}?${new URLSearchParams({ file: file.name, request_id: publicationId })}`, file, showFraction);
  await refreshSharedFiles();
  const isReplaced = sharedFiles.some((published) => published.name === name && published.version > version);
  showText("publish-state", `${file.name} is published as version ${version} of ${name}${isReplaced ? ", and a later version has replaced it" : ""}.`, `notice ${isReplaced ? "warning" : "ok"}`);
  getInput("publish-file").value = "";
}

/** @returns {void} */
export function initializeShared() {
  getElement("publish-form").addEventListener("change", () => (publicationId = generateId()));
  handleSubmit("publish-form", () => publishFile().catch((error) => showText("publish-state", `Error: ${error.message}`, "notice error")));
}
