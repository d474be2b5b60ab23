// A limit on concurrent requests.

/** @param {number} maxCount @returns {(task: () => Promise<void>) => Promise<void>} a function that runs up to maxCount tasks at once, in order */
export function createLimiter(maxCount) {
  /** @type {((value: unknown) => void)[]} */
  const waiters = [];
  let runningCount = 0;
  return async (task) => {
    if (runningCount < maxCount) runningCount++;
    else await new Promise((resolve) => waiters.push(resolve));
    try {
      await task();
    } finally {
      if (waiters.length === 0) runningCount--;
      waiters.shift()?.(undefined);
    }
  };
}
