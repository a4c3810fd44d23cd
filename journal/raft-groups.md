# One Raft group or several

A domain has one log, so one node leads all its conversations while two only follow. Several groups
could spread the leading over all three. But every node would still apply every entry, and each group
would have its own, smaller rounds: more entries, disk syncs and messages for the same edits.

## A stand-in

We did not build several groups into a node. We split one load over three unmodified domains, of 44%,
31% and 25%, and pinned node *i* of each to core *i*. That makes three logs on the same three cores as
`one-log` has. All edits are local, and the load tool has three other cores.

The stand-in differs from the real thing:

- Groups are processes. They switch through the kernel, and share no sockets, heap or disk syncs. Real
  groups could share all of those, so this overstates their cost.
- Leaders are where the elections put them. We neither spread them nor recorded where they were.
- Both sides use only the JVM's quick compiler, or nine JVMs would mostly measure compiling. So these
  are not the product's best figures.

[benchmarks/variants](../benchmarks/variants/README.md) has the commands, the machine and its noise.
Each cell lists three runs in order.

| | One log | Three logs |
|---|---|---|
| 1,000 actions/s: saved p50, ms | 6.6, 6.3, 6.8 | 7.0, 6.3, 10.1 |
| p99 | 19, 18, 29 | 18, 19, 32 |
| Server CPU in 15 s | 12.3, 11.2, 13.2 | 24.8, 24.0, 25.5 |
| 5,000 actions/s: saved p50, ms | 11, 12, 15 | 19, 15, 31 |
| p99 | 74, 141, 219 | 1,655, 602, 580 |
| Server CPU in 15 s | 23.7, 23.6, 24.3 | 38.4, 37.4, 38.4 |

## The choice

One group stays. Three took twice the CPU at the light load and saved no time. At the heavy load they
used 85% of the three cores, against 53%, and the tail suffered.

The likely reason shows in one log's own figures: five times the edits cost twice the CPU. Most of the
cost belongs to a round and not to an edit, and splitting the log multiplies rounds. One log also gives
a host one position, which is all that a follower needs to [catch up](catch-up.md).

This says nothing about nodes with many cores, where one thread is the limit, or about more than three
nodes, where groups could hold different data.
