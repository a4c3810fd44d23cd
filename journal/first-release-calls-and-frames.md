# Release 0.1.0: every call, and the browser's frames

[docs/http-api.md](parts-timed-alone.md#the-http-api) and [docs/web-app.md](parts-timed-alone.md#the-web-app) have the commands.

## The HTTP and admin APIs

A node has one loop, which a call shares with everyone's keystrokes. Each cell is the call's time in ms and,
in brackets, its *hold*: the longest that another connection waited for `/health` meanwhile. Both are medians
of nine calls after a first, to a domain that follows the conversations.

This is one run. Two domains and a relay without delay shared twelve cores of an AMD EPYC machine, at a load
average of 55 to 90, where a node that did nothing showed a hold of 1 or 2 ms. The small data came first, on
nodes that had just started, which is why its writes are slower.

| Call | 10 messages | 10,000 messages (2 MB) | 1,000,000 versions (1 MB) |
|---|---|---|---|
| Post, until saved | 29 (4) | 12 (2) | 16 (2) |
| Repeat a post | 8 (1) | 4 (1) | 4 (1) |
| Edit, half the history behind | 30 (3) | 11 (2) | 15 (4) |
| Delete a message | 26 (3) | 14 (1) | 12 (1) |
| Set the title | 23 (3) | 13 (1) | 13 (2) |
| Add a participant | 28 (3) | 13 (2) | 17 (2) |
| Remove one | 21 (2) | 11 (1) | 11 (2) |
| Mark read | 8 (2) | 5 (1) | 4 (1) |
| Read a message | 5 (1) | 2 (1) | 11 (1) |
| Read the conversation | 6 (1) | 50 (2) | 22 (1) |
| Read an earlier version | 7 (1) | 45 (3) | 37 (5) |
| Read up to 1,000 changes | 5 (1) | 20 (2) | 7 (1) |
| Export Markdown | 7 (1) | 109 (3) | 40 (2) |
| Export HTML | 6 (1) | 72 (3) | 34 (2) |
| Export the history | 8 (1) | 33 (4) | 1,120 (5) |
| Stream every version (one call) | 60 (21) | 194 (21) | 3,800 (17) |
| Admin: `inspect` | 5 (1) | 13 (1) | 10 (2) |
| Admin: `history`, 1,000 entries | 7 (2) | 8 (1) | 7 (1) |
| Admin: `content` | 4 (1) | 15 (2) | 13 (1) |

| Call | A few conversations | With those two large ones | 30,000 of 1 kB |
|---|---|---|---|
| List 50 | 3 (1) | 26 (2) | 5 (1) |
| List private replies | 4 (1) | 2 (1) | 1 (1) |
| Search for a word that only the 30,000 have | 4 (1) | 109 (3) | 4 (1) |
| Search for a word that none has | 5 (1) | 50 (2) | 260 (3) |
| Create | 10 (3) | 10 (2) | 8 (1) |
| Create with 200 kB of text | 29 (10) | 13 (4) | 18 (6) |
| List refused text | 4 (1) | 2 (1) | 2 (1) |
| Open `/events` | 6 (2) | 3 (1) | 2 (1) |

| Call | A small domain, lists of one | 100,000 accounts, lists of 2,000 |
|---|---|---|
| Sign in | 66 (4) | 73 (6) |
| Issue a token | 15 (2) | 4 (1) |
| List tokens | 3 (1) | 2 (1) |
| Revoke a token | 6 (1) | 4 (1) |
| Admin: set a password | 84 (4) | 72 (4) |
| Admin: disable | 10 (2) | 4 (1) |
| Admin: post accounts | 10 (3) | 39 (14) |
| Admin: list accounts | 6 (1) | 18 (3) |
| Admin: list `heads` | 8 (1) | 12 (2) |
| Admin: `heads` by id | 4 (1) | 15 (2) |
| Admin: `inspect` | 7 (1) | 67 (4) |
| Admin: `history` | 5 (1) | 210 (7) |
| Admin: `status` | 4 (2) | 1 (1) |
| `/metrics` | 4 (1) | 2 (1) |
| Admin: `backup`, the slower of two | 30 (4) | 630 (8) |

A first call can cost more. In a node's first seconds, the first of each kind held the loop for up to 22 ms.

| The first | ms (hold) |
|---|---|
| Read of an earlier version, among 1,000,000 | 72 (4) |
| List of 30,000 conversations, or one after five minutes unused | 151 (5) |
| Search of them all on a node, straight after that list | 4,030 (6) |
| The same, a minute after the list. The node prepares meanwhile, and once held the loop for 31 ms | 250 (7) |
| Read of the 10,000 messages after a restart | 144 (17) |
| Read of the 1,000,000 versions after a restart | 80 (34) |

## The web app

The goal is that typing shows within 50 ms and scrolling stays smooth. **With ten cores for the browser and
its servers, typing meets it at p99, and 10,000 messages scroll at full rate. Under hot.json's load,
scrolling the shared message misses one frame in ten or more.** On crowded cores typing often misses too.

The figures are from `npm run measure`: headless Chromium 156 without a GPU, with its profile on disk, on a
busy 32-core AMD EPYC. The browser shared its cores with nine nodes and the editors. The crowded runs had 12
cores, which other work used too (load averages of 56-90 and 23-46).

*Typing* is from the browser receiving a key until the page has drawn the next frame, with keys 60 to
200 ms apart. *Scrolling* is the time between the page's frames, which is 17 ms at best. *CPU* is the
page thread's share of one core.

| p50 / p90 / p99 in ms, and CPU | Ten cores | Crowded, run 1 | Crowded, run 2 |
|---|---|---|---|
| **hot.json's 300 editors, 2,000 deltas/s** | | | |
| Typing in the shared message, first minute | 14 / 22 / 31, 45% | 22 / 34 / 52, 29% | 15 / 41 / 100, 33% |
| A bare text field meanwhile | 3 / 4 / 7 | 6 / 10 / 17 | 3 / 11 / 28 |
| Typing in it, second minute, up to 130,000 characters | 16 / 24 / 40, 50% | 22 / 32 / 60, 32% | 15 / 24 / 37, 44% |
| A bare text field meanwhile | 3 / 4 / 6 | 6 / 9 / 12 | 4 / 7 / 13 |
| Typing in a reply | 14 / 22 / 30, 47% | 17 / 23 / 31, 34% | 14 / 21 / 63, 34% |
| Scrolling the shared message | 17 / 33 / 33, 59% | 17 / 33 / 50, 40% | 17 / 33 / 83, 38% |
| Scrolling the replies | 17 / 17 / 33, 59% | 17 / 33 / 34, 48% | 17 / 33 / 33, 57% |
| **10,000 messages** | | | |
| Typing | 6 / 11 / 21, 10% | 14 / 22 / 26, 13% | 12 / 42 / 68, 13% |
| Scrolling at 2,400 px/s | 17 / 17 / 17, 23% | 17 / 17 / 17, 23% | 17 / 17 / 17, 27% |
| Scrolling at 12,000 px/s | 17 / 17 / 17, 37% | 17 / 17 / 17, 31% | 17 / 17 / 33, 37% |
| From reload to shown, median of five | 228 | 216 | 217 |

The editors are on three domains, use hot.json's mix of actions, and do not read.
