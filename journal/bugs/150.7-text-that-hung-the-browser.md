# 150.7, in the page: one message hung Chromium

**Found by** a tester of limits, a model: 120,000 combining marks, or 80,000 U+FFFC.

**Cause.** The page draws a long line in segments, but ended one only at a space, or at a Latin or CJK letter. So any other run stayed whole, and a browser's work on it grows faster than its length. A U+FFFC that stood for nothing was drawn as an inline reply, with two elements.

**Fix.** A segment ends after 4,000 items of any kind, and after 500 marks in a row, in a line of any length. An anchor that is neither a file nor a reply is hidden, as one of a deleted reply was, and so is a reply's ninth. Only the drawing changes, and never the text.
A search drops long runs of marks before it normalises them.

I tried relatives, each of about 120,000 items, in one run on a shared machine. These are the seconds until the page had drawn them:

| Text | Before | After |
|---|---|---|
| Plain words | 0.5 | not run again |
| Combining marks | over 20 | 0.6 |
| The same in 15 lines | 2.3 | 0.6 |
| Thai without a space | 12 | 0.6 |
| Arabic without a space | 3.8 | 0.6 |
| 80,000 U+FFFC | over 20 | 0.4 |

Runs of joined emoji, flags, Devanagari conjuncts and direction marks were quick before.

**Tests.** "Is drawn in small parts, and keeps its text" in `editor.test.ts`. It checks sizes, not times.

**Cost.** Such a line wraps early, perhaps inside a syllable. Tens of thousands of *files* in one message are still each drawn.
