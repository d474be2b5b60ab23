// Keeps the uploads in the browser, so that a reload or a closed tab forgets none.

/** @typedef {import("./uploads.js").Upload} Upload */

const STORE_NAME = "uploads";

/** @type {Promise<IDBDatabase>} */
const database = new Promise((resolve, reject) => {
  const request = indexedDB.open("ceres");
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME, { keyPath: "key" });
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

/** @template T @param {(store: IDBObjectStore) => IDBRequest<T>} createRequest @returns {Promise<T>} */
async function runTransaction(createRequest) {
  const transaction = (await database).transaction(STORE_NAME, "readwrite", { durability: "strict" });
  const request = createRequest(transaction.objectStore(STORE_NAME));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  });
}

/** @returns {Promise<Upload[]>} oldest first */
export const loadUploads = () => runTransaction((store) => store.getAll());

/** @param {Upload} upload @returns {Promise<Upload>} the stored copy, whose content no longer depends on the user's file */
export async function storeUpload(upload) {
  await runTransaction((store) => store.put(upload));
  return runTransaction((store) => store.get(upload.key));
}

/** @param {Upload} upload @returns {Promise<unknown>} */
export const deleteUpload = (upload) => runTransaction((store) => store.delete(upload.key));
