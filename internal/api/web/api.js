// The node's HTTP API. The types are a subset of /v1/openapi.yaml.

/** @typedef {{kind: string, limit?: string, exit_code: number, output?: string, output_size: number, stderr: string, worker: string, cpu_ms: number}} Outcome */
/** @typedef {{device_id: string, device_name?: string, time: string, file?: string}} JobOrigin */
/** @typedef {{id: string, state: string, spec: {program: string, input_size: number, shared?: {digest: string}[], environment?: Record<string, string>}, origin?: JobOrigin, outcome?: Outcome}} Job */
/** The states "committed", "failed" and "refused" are the page's own, for a job that is not a sheet or was not saved.
 * So are isResendable, and queuedProgram, the digest in a job's outbox entry.
 * @typedef {Origin & {id: string, state: string, reason?: string, question?: string, other_id?: string, others?: OtherSheet[], repeated?: boolean,
 *   day?: string, assigned_day?: string, sites?: string[], omissions?: string[], last_decision?: {id: string, action: string}, decision_count?: number,
 *   replaced_ids?: string[], replaced_sites?: string[], provisional?: boolean, totals?: Total[], origin?: JobOrigin, version_ids?: string[], isResendable?: boolean, queuedProgram?: string}} Sheet */
/** @typedef {{name?: string, sent_at?: string, device?: string, device_name?: string, delivery?: boolean}} Origin */
/** @typedef {Origin & {id: string, differences: (Total & {other_quantity: string})[], difference_count: number,
 *   other_sites?: string[], needs_other_sites?: boolean}} OtherSheet */
/** @typedef {{site?: string, item: string, quantity: string, unit: string, delivered?: string}} Total */

const TOKEN_KEY = "ceres-token";
// Covers the socket's buffer on a slow link, and the node's time to answer.
const STALL_TIMEOUT_MS = 120_000;

export class ApiError extends Error {
  /** @param {number} status 0 if no response arrived @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @returns {string} */
export const getToken = () => localStorage.getItem(TOKEN_KEY) ?? "";

/** Stores the token, or removes it if empty, and restarts the page without its fragment.
 * @param {string} token @returns {void} */
export function replaceToken(token) {
  localStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", "/");
  location.reload();
}

/** @returns {never} */
function throwConnectionError() {
  throw new ApiError(0, "the node does not answer");
}

/** @param {string} path @param {RequestInit} [options] @param {string} [token] @returns {Promise<Response>} */
export async function sendRequest(path, options = {}, token = getToken()) {
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { ...options, headers, cache: "no-store" }).catch(throwConnectionError);
  if (!response.ok) throw new ApiError(response.status, (await response.json().catch(throwConnectionError)).error.message);
  return response;
}

/** @template T @param {string} path @param {RequestInit} [options] @returns {Promise<T>} */
export const requestJson = async (path, options) => (await sendRequest(path, options)).json().catch(throwConnectionError);

/** Uses XMLHttpRequest, because fetch reports no upload progress. Only a stall times out, so a slow link loses no upload.
 * @template T @param {string} method @param {string} path @param {Blob} [blob] @param {(fraction: number) => void} [onProgress] @returns {Promise<T>} */
export async function sendBlob(method, path, blob, onProgress) {
  // Reading one byte tells an unreadable file from a lost connection. Reading all would copy it through the main thread.
  await blob?.slice(0, 1).arrayBuffer();
  const request = Object.assign(new XMLHttpRequest(), { responseType: "json" });
  let timer = 0;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => request.abort(), STALL_TIMEOUT_MS);
  };
  request.upload.addEventListener("progress", ({ loaded, total }) => {
    restartTimer();
    onProgress?.(loaded / total);
  });
  request.open(method, path);
  request.setRequestHeader("Authorization", `Bearer ${getToken()}`);
  restartTimer();
  request.send(blob && new Blob([blob]));
  await new Promise((resolve) => request.addEventListener("loadend", resolve));
  clearTimeout(timer);
  // The first byte of a blob that joins files checks only the first file.
  if (!request.response && !(blob instanceof File)) await blob?.arrayBuffer();
  if (!request.response) throwConnectionError();
  if (request.status >= 400) throw new ApiError(request.status, request.response.error.message);
  return request.response;
}

/** @param {Uint8Array} bytes @returns {string} */
export const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @returns {string} */
export const generateId = () => formatHex(crypto.getRandomValues(new Uint8Array(12)));

/** Puts the ID in the query, because a browser resolves the path segments "." and ".." even when they are escaped.
 * @param {string} id @returns {string} */
export const formatIdQuery = (id) => `?id=${encodeURIComponent(id)}`;
