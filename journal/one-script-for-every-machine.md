# One script for every machine

## The problem

A scenario must run on 600 machines and on one, with the same meaning. Phases that fill or catch up
have no fixed length, and "the leader" is known only when the fault is applied. No machine should
run an agent that takes commands from the network.

## Options

| Option | Outcome |
|---|---|
| A conductor that tells machines what to kill | Not built: it is a remote agent. |
| A start time and a fixed timetable | Not built: it cannot express `fill` or `catch_up`. |
| Every part plays the scenario itself, and posts progress to a board | Chosen. |

The board has one operation: when all parts have reached a milestone, it gives them all the time and
their summed counts. Each part derives the same timeline from that. A single-machine run is an
inventory of one machine, so there is no second code path.

Choosing a victim needs a milestone of its own. If each supervisor asked the domain for its leader,
the first would kill it, the second would find none, fall back to the lowest running node, and kill
that too. So supervisors first post their own nodes' terms, and all choose from the same table.

## Clocks

Machines' wall clocks can differ by tens of milliseconds, a large part of a 150 ms budget. Workers
therefore read the board's monotonic clock five times a second and use the quickest of the last 16
exchanges. On one busy machine the reported bound was 0.6 to 1.3 ms, although the true error there
can only come from the method: the board's thread and the worker's are not woken equally fast.

On a starved machine the offset then wandered by 3.2 ms, where the truth was 0, because all 16 exchanges
were slow. A slow reading now replaces a quick one only if it proves it wrong. Across virtual machines
the bound was 1.9 to 2.9 ms. Their monotonic clocks drifted 5 ms in under three minutes, and their wall
clocks stood up to 87 ms apart.

## Power cuts

A power cut ends the supervisor with its node, and a lost part ends the run. Rejoining would need the
board to replay its milestones. Marking a machine `unsupervised` took ten lines instead: its node is
started from outside, and the workers check it like any other.
