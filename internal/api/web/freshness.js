// How long the page presents an answer of the node as current, and how often it repeats an expensive request.

/** A sheet's age allows for a list whose cards are read in turns. */
export const MAX_AGE_MS = { sum: 6000, maps: 10_000, sheet: 30_000 };
// A listing reads every job of the mesh. The pause between two, as a multiple of their usual duration, bounds that load.
export const PAUSE_FACTOR = 20;
const DURATION_COUNT = 3;

/** The usual duration is the shortest of the last DURATION_COUNT, and 0 with fewer, so that a stall of the link or the node does not count.
 * @returns {(duration: number) => number} a function that records the duration of a request, and returns the usual duration in ms */
export function createDurationRecorder() {
  const durations = Array(DURATION_COUNT).fill(0);
  return (duration) => {
    durations.shift();
    durations.push(Math.max(0, duration));
    return Math.min(...durations);
  };
}

/** Uses the wall clock, because performance.now may stop while a phone sleeps.
 * @param {number | undefined} readTime from Date.now; undefined after a failed read @param {number} maxAge in ms @returns {boolean} */
export const isRecent = (readTime, maxAge) => readTime !== undefined && readTime <= Date.now() && Date.now() - readTime < maxAge;
