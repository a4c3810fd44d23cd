# 150 domains return at once

Single runs on the virtual machines of [0.1.0's runs](first-release-on-separate-machines.md).

## The problem

`backfill-small.json` has 12 returning domains and had always passed. With all 150, and the archive cut to
3,000 conversations, a one-core host went through three terms in 25 s. After 190 s four sampled members
each still lacked 1,800-1,950 conversations, and the run was abandoned. That is under 900 histories a second, where
the scenario's deadline needs 8,300.

Nearly half of the leader's bulk work was listings, although each member needs three. Each member gets a 150th of the
host, so answers came later than members' timeouts. They asked again, and the host queued every copy, up to
64 pulls and 80 listings for each. Listings are urgent and take seven turns of eight, so pulls waited longer still.
We read this from the profile and the code; the copies were not counted.

## Options

| Option | Outcome |
|---|---|
| Longer timeouts | Not tried. The right one depends on how many others are waiting, which a member cannot know. |
| At most four pulls for each peer, dropping the oldest | Not built: it would starve a follower that sends more, as the protocol allows. |
| Drop a queued pull when a later one asks for the block that it would send next, and a listing whose id is queued | Chosen. |
| A follower waits for as long as an earlier pull of its own is being answered | Chosen. It used to give up after 20 s. |
| Keep lately served blocks, 32 MiB | Chosen. Members ask for the same blocks in about the same order, and seeks in the store cost as much as the Java code around them. |
| Let the siblings serve history | Not built. They were a quarter busy, but sealing and the relay's claim are the leader's. It is the next step for a one-core host. |

With the three together (69a23e1) the same run caught up in 73 s: 6,100 histories a second. The full
scenario would then take about 1,200 s on one core, so it ran with the host on four: 324 s, or 23,000 a second.

## What is left

Live edits suffer in the first 18 s, and not from the history. The outage lasts 269 s, because filling a million
versions takes that long, so the returning typists bring 135,000 deltas. Opening a missing conversation took up to 8.9 s meanwhile:
[backlogs took the whole pace](many-peers.md#backlogs-starved-the-answers), which was fixed after this run.
The load tool was also late then, by up to 0.85 s. From the 19th second on, the median second had a p99 of 147 ms.

## The load tool at this size

- Each worker opened its connections to all domains at once when it began to watch a catch-up. With 200 domains
  that held up its typists for 1.2 s at p99. It now makes two at a time.
- A rehearsal of `federation.json` with all its clients but 30,000 conversations collapsed, and we first blamed
  heartbeats. But a seventeenth of the conversations gives each keystroke about 13 times the viewers. Cut the clients with the conversations.
