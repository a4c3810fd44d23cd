// The workloads. Each takes the run's options and returns its figures. README.md gives the method.
import { PARAGRAPH, authorOf, now, sleep } from "./common.mjs";
import { cpuSeconds, start } from "./processes.mjs";
import { draws, keyTimes, zipfTypists } from "./workload.mjs";

const DELAY_MS = 40;
const DRAIN_MS = 8000;
const LEAD_MS = 1000;

const round = (x, digits = 0) => (Number.isFinite(x) ? Number(x.toFixed(digits)) : "timeout");
const sum = (values) => values.reduce((total, value) => total + value, 0);
const callAll = (workers, ...call) => Promise.all(workers.map((worker) => worker.call(...call)));

/** typists[d] is how many of document d's `authors` clients type. */
async function setUp(
  { peer, cores, seed, warmupMs },
  { typists, authors, paragraphs, keysPerSecond, typingMs },
) {
  const text = PARAGRAPH.repeat(paragraphs);
  const running = await start(peer, cores, { docs: typists.length, authors, text });
  const times = keyTimes(seed, typists, keysPerSecond, typingMs);
  await callAll(running.workers, "plan", {
    peer,
    urls: running.urls,
    delayMs: DELAY_MS,
    warmupMs,
    keyTimes: times,
  });

  /** For each author, their keys: those scheduled before `ms`, or else those in `extra`. */
  const keysBefore = (doc, ms, extra = {}) =>
    Array.from(
      { length: authors },
      (_, author) => times[doc][author]?.filter((t) => t < ms).length ?? extra[author] ?? 0,
    );
  const member = (doc, author, { timed = true, loaded } = {}) => ({
    doc,
    author,
    timed,
    caret: (author + 1) * PARAGRAPH.length - 1,
    seen: keysBefore(doc, 0, loaded),
  });
  return { ...running, keysBefore, member };
}

const openAll = (workers, members) =>
  Promise.all(
    workers.map((worker, w) =>
      worker.call("open", { members: members.filter((_, i) => i % workers.length === w) }),
    ),
  );

/** Waits for every key, then checks the texts themselves. keys[doc][author] is what was typed. */
async function finish(workers, endMs, keys) {
  const reports = await callAll(workers, "finish", { endMs, keys, timeoutMs: DRAIN_MS });
  const texts = reports.flatMap((report) => report.texts);
  let missing = 0;
  let surplus = 0;
  for (const { doc, text, clients } of texts) {
    const owed = [...keys[doc]];
    for (let i = 0; i < text.length; i++) {
      const author = authorOf(text.charCodeAt(i));
      if (author >= 0) owed[author]--;
    }
    missing += clients * sum(owed.filter((n) => n > 0));
    surplus -= clients * sum(owed.filter((n) => n < 0));
  }
  const identical = new Set(texts.map(({ doc, text }) => `${doc}:${text}`)).size === keys.length;

  const bins = reports.flatMap((report) => report.histogram).sort((a, b) => a[0] - b[0]);
  const deliveries = sum(bins.map(([, count]) => count));
  // Keys undelivered at the end count as infinitely late.
  const percentile = (p) => {
    let left = p * (deliveries + missing);
    return round(bins.find(([, count]) => (left -= count) <= 0)?.[0]);
  };
  return {
    latency: { p50: percentile(0.5), p99: percentile(0.99), deliveries },
    check: { identical, missing, surplus },
  };
}

/** Returns a function that gives the CPU seconds used since now by each group of processes. */
function cpuMeter(groups) {
  const before = groups.map(cpuSeconds);
  return () => groups.map((pids, i) => round(cpuSeconds(pids) - before[i], 2));
}

async function steadyTyping(options, shape) {
  const { rate, warmupMs, measureMs } = options;
  const typingMs = warmupMs + measureMs;
  const { workers, serverPids, dbPids, keysBefore, member } = await setUp(options, {
    ...shape,
    typingMs,
  });
  const docs = [...shape.typists.keys()];
  const members = Array.from({ length: shape.authors }, (_, author) =>
    docs.map((doc) => member(doc, author)),
  );
  await openAll(workers, members.flat());

  const startAt = now() + LEAD_MS;
  await callAll(workers, "type", { startAt });
  await sleep(startAt + warmupMs - now());
  const cpu = cpuMeter([serverPids, dbPids, ...workers.map(({ pid }) => [pid])]);
  await sleep(startAt + typingMs - now());
  const [serverCpuS, dbCpuS, ...clientCpuS] = cpu();

  const keys = docs.map((doc) => keysBefore(doc, typingMs));
  const measuredKeys = sum(keys.flat()) - sum(docs.flatMap((doc) => keysBefore(doc, warmupMs)));
  const { latency, check } = await finish(workers, typingMs, keys);
  return {
    rate,
    docs: docs.length,
    seconds: measureMs / 1000,
    ...latency,
    ...check,
    serverCpuS,
    dbCpuS,
    keysPerCpuS: round(measuredKeys / (serverCpuS + dbCpuS)),
    busiestClientCpuS: Math.max(...clientCpuS),
  };
}

async function stale(options) {
  const LIVE = 10;
  const FILLER = 10;
  const FILL_KEYS = 40_000;
  const FILL_RUN = 20;
  const RETURNING = [
    { author: 11, edits: 1 },
    { author: 12, edits: 2000 },
  ];
  const timeoutMs = 240_000;
  const { seed, warmupMs } = options;
  const { workers, serverPids, dbPids, keysBefore, member } = await setUp(options, {
    typists: [LIVE],
    authors: 13,
    paragraphs: 300,
    keysPerSecond: 5,
    typingMs: warmupMs + 300_000,
  });
  const [away, ...live] = workers;
  const filled = { [FILLER]: FILL_KEYS };

  await openAll([live[0]], [member(0, FILLER, { timed: false })]);
  await openAll(
    [away],
    RETURNING.map(({ author }) => member(0, author, { timed: false })),
  );
  for (const { author, edits } of RETURNING) {
    await away.call("editOffline", { author, places: draws(seed + author, edits) });
  }
  await live[0].call("fill", {
    author: FILLER,
    places: draws(seed, FILL_KEYS / FILL_RUN),
    run: FILL_RUN,
  });
  await openAll(
    live,
    Array.from({ length: LIVE }, (_, author) => member(0, author, { loaded: filled })),
  );

  const startAt = now() + LEAD_MS;
  await callAll(workers, "type", { startAt });
  await sleep(startAt + warmupMs + 3000 - now());
  const worst = async () => Math.max(...(await callAll(live, "takeWorst")));
  const result = { worstBeforeMs: await worst() };
  for (const { author, edits } of RETURNING) {
    const missed = keysBefore(0, now() - startAt, filled);
    const written = keysBefore(0, 0, { [author]: edits });
    const cpu = cpuMeter([serverPids, dbPids, [away.pid]]);
    const returnedAt = now();
    const [{ saved, caughtUp }, seenByAll] = await Promise.all([
      away.call("reconnect", { author, keys: missed, timeoutMs }),
      callAll(live, "allHave", { keys: written, timeoutMs }),
    ]);
    const [serverCpuS, dbCpuS, staleClientCpuS] = cpu();
    const latest = (...times) => round(Math.max(...times.map((t) => t ?? Infinity)) - returnedAt);
    await sleep(3000);
    result[`edits${edits}`] = {
      savedMs: latest(saved),
      convergedMs: latest(saved, caughtUp, ...seenByAll),
      worstLiveMs: await worst(),
      serverCpuS,
      dbCpuS,
      staleClientCpuS,
    };
  }
  const endMs = now() + 500 - startAt;
  const offline = Object.fromEntries(RETURNING.map(({ author, edits }) => [author, edits]));
  const { check } = await finish(workers, endMs, [keysBefore(0, endMs, { ...filled, ...offline })]);
  return { ...result, ...check };
}

const SMALL = { authors: 12, paragraphs: 12 };

export const scenarios = {
  hot: (options) =>
    steadyTyping(options, {
      typists: [300],
      authors: 300,
      paragraphs: 300,
      keysPerSecond: options.rate / 300,
    }),
  many: (options) =>
    steadyTyping(options, {
      ...SMALL,
      typists: zipfTypists(options.seed, Math.round(options.rate / 5)),
      keysPerSecond: 5,
    }),
  light: (options) =>
    steadyTyping(options, {
      ...SMALL,
      typists: new Array(10).fill(1),
      keysPerSecond: options.rate,
    }),
  stale,
};
