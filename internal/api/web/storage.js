// Keeps the uploads in the browser, so that a reload or a closed tab forgets none.

/** @typedef {import("./uploads.js").Upload} Upload */
/** @typedef {{createRequest: (store: IDBObjectStore) => IDBRequest, size: number, resolve: (request: IDBRequest) => void, reject: (error: unknown) => void}} Operation */

const STORE_NAME = "uploads";
// Sending can begin once a file is stored, so a batch of photos takes several transactions.
const MAX_TRANSACTION_SIZE = 4 * 2 ** 20;

/** @type {Promise<IDBDatabase>} */
const database = new Promise((resolve, reject) => {
  const request = indexedDB.open("ceres");
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME, { keyPath: "key" });
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

/** @type {Operation[]} */
const operations = [];
let isRunning = false;

/** Repeats the operations of a failed transaction singly, so that one file that does not fit fails no other operation.
 * @param {Operation[]} batch @returns {Promise<void>} */
async function runTransaction(batch) {
  try {
    const transaction = (await database).transaction(STORE_NAME, "readwrite", { durability: "strict" });
    const requests = batch.map(({ createRequest }) => createRequest(transaction.objectStore(STORE_NAME)));
    await new Promise((resolve, reject) => Object.assign(transaction, { oncomplete: resolve, onabort: () => reject(transaction.error) }));
    batch.forEach(({ resolve }, index) => resolve(requests[index]));
  } catch (error) {
    if (batch.length === 1) return batch[0].reject(error);
    for (const operation of batch) await runTransaction([operation]);
  }
}

/** Shares transactions among operations, because each transaction syncs the disk.
 * @returns {Promise<void>} */
async function runOperations() {
  isRunning = true;
  while (operations.length > 0) {
    let size = 0;
    const count = operations.findIndex((operation) => (size += operation.size) > MAX_TRANSACTION_SIZE) + 1;
    const batch = operations.splice(0, count || operations.length);
    await runTransaction(batch);
  }
  isRunning = false;
}

/** @template T @param {(store: IDBObjectStore) => IDBRequest<T>} createRequest @param {number} size of the blobs that it writes
 * @param {boolean} [isUrgent] puts it first @returns {Promise<T>} */
function runOperation(createRequest, size, isUrgent = false) {
  return new Promise((resolve, reject) => {
    operations[isUrgent ? "unshift" : "push"]({ createRequest, size, resolve: (request) => resolve(request.result), reject });
    if (!isRunning) runOperations();
  });
}

/** @returns {Promise<Upload[]>} oldest first */
export const loadUploads = () => runOperation((store) => store.getAll(), 0);

/** @param {Upload} upload @returns {Promise<unknown>} */
export const storeUpload = (upload) => runOperation((store) => store.put(upload), (upload.content?.size ?? 0) + (upload.module?.size ?? 0));

/** @param {Upload} upload @returns {Promise<Upload>} the stored copy, whose content no longer depends on the user's file */
export const loadUpload = (upload) => runOperation((store) => store.get(upload.key), 0, true);

/** @param {Upload} upload @returns {Promise<unknown>} */
export const deleteUpload = (upload) => runOperation((store) => store.delete(upload.key), 0);
