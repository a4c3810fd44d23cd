# 42.1: Small formats in a long message held up keystrokes for half a minute

**Found by** a model that timed the fixes beside 0.2.0, and did not write the code.

**How it showed.** `hot.json` at `--rate 5` had a p99 of 30, 38 and 35 s, where 0.2.0 had under 0.8 s. Only the writers of the shared message waited, and they waited to be ordered.

**Cause.** [2.5's fix](2.5-long-formats.md) counted all the attributes of a message for any format in it, since it cannot know which items a delta means before it is rebased. Past 256 KiB of them every bold word was long work, of which a host takes one to a round.

**Fix.** A message knows the weight of its heaviest item, and a format counts that for each item that it touches. With `--focus 0`, the p99 fell from 12.5 s to 212 ms, in one run each.

**Wrong guesses.** We had seen 25 s in this scenario while fixing [6.4](6.4-the-pace-amid-stalls.md), and blamed four full cores. This time we first suspected the pace. The run's own stages showed otherwise.

**Test.** `EffortTest`. Its two cases of a word failed before, and the other three hold the estimate high where items are heavy.

**Cost.** The first format after a load walks its message once. Formats of a message that has one very heavy item are still paced as before.
