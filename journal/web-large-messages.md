# Keeping the page quick in a hot conversation

## The problem

hot.json's alphabet has no line break. Its shared message becomes one paragraph of over 100,000
characters, changed in 150 places a thousand times a second, under a few thousand replies.

## What was tried

One person typed in a message that started at 100,000 characters with 600 bold ranges and 2,000
replies, under hot.json's load. Each run is 116 keys, timed from the key to the end of the next frame,
in headless Chromium on a 32-core AMD EPYC. Other work shared the machine, so compare with care.

| Version | p50 | p99 | Machine load |
|---|---|---|---|
| One paragraph | 653 ms | 3,791 ms | 65 |
| Segments of about 2,000 characters, all rebuilt at each refresh | 15 ms | 54 ms | 20 |
| Segments, and only those near the screen rebuilt | 16 ms | 28 ms | 48 |
| The same, run again later | 27 ms | 67 ms | 74 |

The profile is steadier than the tails. Rebuilding every segment took 15.7% of the page thread's
time, and rebuilding only the near ones 2.5%.

## The choice

- **Segments.** A line of over 8,000 items is shown as several blocks, parted after spaces by markers
  that exist only in the view. A space that ends a segment goes on doing so, or the text would jump.
  The price is a short last row every 2,000 characters. A line with no spaces was not split [until later](using-the-app-hard.md).
- **Near lines only.** While a message of over 10,000 items keeps changing, lines far from the screen
  lag. They catch up when scrolled near, when selected, or after 700 ms of quiet.
- **Pacing.** After drawing remote changes, the page rests three times as long as that frame took, up
  to 250 ms. Local typing is drawn at once.
- **A window of rows.** Above 100 messages, only rows near the screen exist. The list places their
  elements itself, because moving or rebuilding the one in use would end a selection or composition.

[web-frames.md](web-frames.md) has the later work on scrolling.

## A wrong measurement

The first load generator sent nothing, and gave a fine p99 of 39 ms. The measurement now prints the
rate of deltas that really arrived beside each typing figure for the shared message.
