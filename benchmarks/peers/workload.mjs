// Every seeded choice. Workers are handed the results, so all peers get exactly the same keys.

/** mulberry32 */
function random(seed) {
  return () => {
    seed = (seed + 0x6d2b79f5) | 0;
    let t = Math.imul(seed ^ (seed >>> 15), seed | 1);
    t ^= t + Math.imul(t ^ (t >>> 7), t | 61);
    return ((t ^ (t >>> 14)) >>> 0) / 2 ** 32;
  };
}

/** One typist's keystroke times in ms from the start: log-normal gaps (sigma 0.5). */
function schedule(seed, keysPerSecond, durationMs) {
  const next = random(seed),
    gap = 1000 / keysPerSecond,
    sigma = 0.5,
    times = [];
  for (let t = -gap * (5 + next()); t < durationMs;) {
    if (t >= 0) times.push(t);
    const normal = Math.sqrt(-2 * Math.log(1 - next())) * Math.cos(2 * Math.PI * next());
    t += gap * Math.exp(sigma * normal - sigma ** 2 / 2);
  }
  return times;
}

export const draws = (seed, count) => Array.from({ length: count }, random(seed));

/** The schedule of each typist of each document. typists[d] is how many type in document d. */
export const keyTimes = (seed, typists, keysPerSecond, durationMs) =>
  typists.map((count, doc) =>
    Array.from({ length: count }, (_, author) =>
      schedule(Math.imul(doc * 1000 + author + 1, 2654435761) + seed, keysPerSecond, durationMs),
    ),
  );

/** Typists pick documents by Zipf (s = 1), two to a document at most; unpicked ones stay closed. */
export function zipfTypists(seed, count) {
  const next = random(seed),
    typists = new Array(count).fill(0),
    cumulative = [];
  for (let rank = 1, sum = 0; rank <= count; rank++) cumulative.push((sum += 1 / rank));
  for (let placed = 0; placed < count;) {
    const x = next() * cumulative.at(-1),
      doc = cumulative.findIndex((sum) => sum >= x);
    if (typists[doc] < 2) {
      typists[doc]++;
      placed++;
    }
  }
  return typists.filter((n) => n > 0);
}
