// How long the page presents an answer of the node as current.

/** A sheet's age allows for a list whose cards are read in turns. */
export const MAX_AGE_MS = { sum: 6000, maps: 10_000, sheet: 30_000 };

/** Uses the wall clock, because performance.now may stop while a phone sleeps.
 * @param {number | undefined} readTime from Date.now; undefined after a failed read @param {number} maxAge in ms @returns {boolean} */
export const isRecent = (readTime, maxAge) => readTime !== undefined && readTime <= Date.now() && Date.now() - readTime < maxAge;
