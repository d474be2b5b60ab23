// How long the page presents an answer of the node as current, and how often it repeats an expensive request.

/** A sheet's age allows for a list whose cards are read in turns. */
export const MAX_AGE_MS = { maps: 10_000, sheet: 30_000 };
// A listing reads every job of the mesh. The pause between two, as a multiple of the duration of the last, bounds that load.
const PAUSE_FACTOR = 20;
const MIN_PAUSE_MS = 2000;
const MAX_PAUSE_MS = 120_000;

/** @param {number} startTime of a listing that has just ended, from Date.now @returns {{startTime: number, duration: number}} */
export const makePause = (startTime) => ({ startTime: Date.now(), duration: Math.min(MAX_PAUSE_MS, Math.max(MIN_PAUSE_MS, PAUSE_FACTOR * (Date.now() - startTime))) });

/** Uses the wall clock, because performance.now may stop while a phone sleeps.
 * @param {number | undefined} readTime from Date.now; undefined after a failed read @param {number} maxAge in ms @returns {boolean} */
export const isRecent = (readTime, maxAge) => readTime !== undefined && readTime <= Date.now() && Date.now() - readTime < maxAge;

/** How long the error of a decision stays, once the node answers again. */
export const PROBLEM_LIFETIME_MS = 15_000;
