# Taking delivery samples after the run

## The problem

A delivery sample joins a viewer's clock with the scheduled time of somebody else's action. There are
up to three million a second (`hot.json --rate 5`), and the typist may be in another process. That is
so even on one machine: `everyday.json` has 36,000 sockets, and a process here may open 20,000 files.

## Options

Only the last was built. The others fell to arithmetic, not to measurement.

| Option | Why not |
|---|---|
| Keep each conversation's clients in one worker | Each client opens two conversations by popularity, which chains most of them together. |
| Send each worker the others' schedules live | A second federation to get right, and its delays would hold up samples. |
| Put the time in the delta | It changes the bytes that the servers are measured on. |
| Merge every worker's delivery log at the end | The full target makes over a billion deliveries, all to be moved to one machine. |
| Recompute schedules live, from writer and number | A client merges actions while it is disconnected, so a number does not count actions. A viewer that opens late cannot know the count so far. |
| Recompute schedules afterwards, against the final history | Chosen. |

The check of the promises needs the final history anyway. It gives each version's author and
operations, every action is one operation (a reply adds a message as well), and a typist's schedule
depends only on the seed. So a worker notes one 41-byte record for each *update*, however many
changes it holds, and does nothing else while the clock runs. A sum of fingerprints of (version,
writer, number) lets one comparison check all of an update's changes later.

The records go to a file in chunks, by 256 buckets of conversations. The audit holds eight buckets'
histories at a time, at about 40 bytes a version.

## What it costs

- The client library must merge waiting actions by joining their operations, never by composing
  them. `PenTest` fails if that changes.
- There is no live figure for deliveries. Workers log `saved` every five seconds instead.
- The final check is slow. On the first `everyday.json` run (32 cores, busy with other work) it took
  65 s for 771,000 versions on 12 domains. `--read-copies` exists for runs many times that size.

In that run the two workers used 1.85 cores for 36,000 clients, against the nodes' 14.7. The
audit's note-taking was 2.5% of a worker's samples in a flight recording.

## A wrong guess

Every worker first fetched histories from their hosts. With 80 workers and a hot conversation of two
million versions, that is 160 million entries from three one-core nodes. After a run that converged,
a worker now reads from its own viewer's domain, and one worker compares that copy with the host's.

The check also assumed that nothing moves once it starts. An overloaded run missed `settle_s`, its
host went on ordering the backlog, and every copy read after the host's history was reported as
breaking `one_order`. Workers now tell each other whether all converged. If not, they read leaders,
and compare a copy only as far as the history goes.
