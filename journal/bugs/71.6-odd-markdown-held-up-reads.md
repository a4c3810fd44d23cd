# Odd Markdown held up everyone's reads

**Found by** timing repeated fragments. 200 KB of `![[]()` took 3.8 s, where prose takes 0.2. Among 489 random pairs of fragments, four took 5 to 11 s at 250 KB.
The parser ran on the thread that renders every read of its shard.

| Option | Verdict |
|---|---|
| Refuse many open brackets | A log with colour codes has thousands. And the slowest input had no opening bracket. |
| Count the parser's work through its hooks | They see only links, so the same objection holds. |
| **A thread of its own for bodies of over 16 KiB** | Chosen. Reads and alerts no longer wait for it. |

## U14: it still held up others' long writes

A wider search found 170 KB of `**_\` that took 68 s. The library goes back over the text at each closing bracket, and at each closing mark.

**Fix.** Its work can be counted after all. `MarkdownParser` charges for each bracket's text, and puts an empty node before each run of marks, which charges whenever the library walks past it. A request that is passed over 32 times, and a million characters more, gets 400.
Among 489 random texts of up to 250 KB, the slowest then took 0.65 s of CPU.

**Wrong guess.** One such node for every sixteen marks seemed enough. In the slowest input every one of them ended inside an emphasis, where nothing passed it.

**Test.** `OtherFormatsTest.markdownThatWouldTakeSecondsToParseIsRefused`. It would fail if the library walked its nodes in another way.

**Cost.** Such texts used to be saved in the end, and must now be sent as code or as `text`.
