// Keeps map layers in the browser by digest, so that a phone downloads a district once, and still has it when its node is cut off.
import { sendRequest } from "./api.js";
import { loadLayer } from "./geodata.js";

const STORE_NAME = "layers";
const MAX_DECODED_COUNT = 10;
const MAX_STORED_COUNT = 20;
// The largest layer takes a minute at 0.5 Mbit/s.
const DOWNLOAD_TIMEOUT_MS = 180_000;

/** @type {Promise<IDBDatabase>} */
const database = new Promise((resolve, reject) => {
  const request = indexedDB.open("ceres-maps");
  Object.assign(request, { onupgradeneeded: () => request.result.createObjectStore(STORE_NAME), onsuccess: () => resolve(request.result), onerror: reject });
});

/** @type {Map<string, Promise<import("./geodata.js").Layer>>} by digest, the least recently used first */
const decodedLayers = new Map();

/** @template T @param {(store: IDBObjectStore) => IDBRequest<T>} createRequest @returns {Promise<T | undefined>} nothing if the storage fails */
async function useStore(createRequest) {
  try {
    const request = createRequest((await database).transaction(STORE_NAME, "readwrite").objectStore(STORE_NAME));
    return await new Promise((resolve, reject) => Object.assign(request, { onsuccess: () => resolve(request.result), onerror: reject }));
  } catch {
    return undefined;
  }
}

/** Beyond MAX_STORED_COUNT, it keeps only the layers that this page has used last.
 * @param {string} digest @param {Blob} content @returns {Promise<void>} */
async function storeContent(digest, content) {
  const keys = (await useStore((store) => store.getAllKeys())) ?? [];
  for (const key of keys) {
    if (keys.length >= MAX_STORED_COUNT && !decodedLayers.has(String(key))) useStore((store) => store.delete(key));
  }
  await useStore((store) => store.put(content, digest));
}

/** @param {string} digest @returns {Promise<Blob>} */
async function readContent(digest) {
  const stored = await useStore((store) => store.get(digest));
  if (stored) return stored;
  const content = await (await sendRequest(`/v1/shared/${digest}`, { signal: AbortSignal.timeout(DOWNLOAD_TIMEOUT_MS) })).blob();
  storeContent(digest, content);
  return content;
}

/** @param {string} digest @returns {Promise<import("./geodata.js").Layer>} */
export function loadSharedLayer(digest) {
  const layer = decodedLayers.get(digest) ?? readContent(digest).then(loadLayer);
  decodedLayers.delete(digest);
  decodedLayers.set(digest, layer);
  layer.catch(() => decodedLayers.delete(digest));
  if (decodedLayers.size > MAX_DECODED_COUNT) decodedLayers.delete([...decodedLayers.keys()][0]);
  return layer;
}
