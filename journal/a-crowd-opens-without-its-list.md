# A crowd opens without its list

## The problem

Each snapshot listed every participant. For 15,000 people who open one conversation that is 15,000 lists of 15,000, to send, parse and keep. On 0.5.0 `crowd-15000` took 76 s to let them all in.

## The design

A client may allow a snapshot of over 1,000 participants to list none. It gets their number and its own role, so there are three frames for a version, and all share one content.

| Option | Outcome |
|---|---|
| Pages over HTTP | Each would be of another version than the client's document, and the Java client makes no calls. Not built. |
| **Pages on the socket, from a live viewer's document** | Chosen. A page stands between two updates, so adding it is exact, whoever comes and goes. |
| List the authors and owners | Nothing in the page needs just those. Not built. |
| Follow the count without the list | A client cannot tell a newcomer from a change of role. The page shows "15K" until it has the list. |

The page fetches the list when its reader goes into a message, opens a dialog that needs it, or is an owner. Leaps still list everyone, and are sent only where that is cheaper than the updates.

## Then the page's calls

With clients like browsers, the crowd was in quickly, and then its nine calls a page filled the nodes. A profile had a fifth of all samples in `CallQueue.advance`: each call that ended made it try every waiting account,
and each try had `Pool` look at every owner. It now tries the oldest until 16 are refused, and all of them more rarely in a crowd. That left 4%.
Each call for names also read up to 1,000 accounts from the store, which a profile of Java code does not show. A crowd's are now kept for a second, and its pages ask again after 48 s in place of 3.

## Figures

One run each, with `--focus 0 --node-cores 2`, on 14 cores of a busy machine. Times are p99, and "in" is the last.

| | All are in | Bystanders: as the crowd comes | Once it is in | As a node is killed |
|---|---|---|---|---|
| `crowd-15000`, 0.5.0 | 76 s | 457 ms | | |
| Without the list, and with this release's other changes | 2.3 s | 112 ms | 59 ms | 154 ms |
| That `--like-browsers`, before the fix of the calls | 4.3 s | 970 ms | 683 ms | 1,246 ms |
| `crowd-5000 --like-browsers`, with lists and repeated cursors | 6.1 s | 234 ms | 156 ms | 188 ms |
| Without either | 2.3 and 2.8 s | 548 and 212 ms | 180 and 86 ms | 13.9 and 9.5 s |
| And with the fix of the calls | 1.9 s | 300 ms | 66 ms | 460 ms |

The long waits at the kill went with that fix, and were not traced. The queue, the pool and the names were changed together, and not timed apart.

## What stands in the way

Like browsers, bystanders still miss 150 ms while a crowd arrives. Its 5,000 pages make 45,000 calls, which keep six cores busy for about seven seconds, and no method stands out in the profile.
Calls run beside typing, and not behind it. The next steps are to rank them below live work, to answer a page's first four lists in one call, and to let inbox news resume after a reconnect, which would spare a failure 4 calls a page.
`crowd-15000 --like-browsers` has not run since the fix.
