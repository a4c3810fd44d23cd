# The load tool's clients beside their nodes

## The questions for the giant

1. In [the baseline](full-size-baseline.md) a hop between two borrowed machines took 3.3 ms, and 17-30 at p99. A keystroke that crosses the relay twice makes eleven.
   Five sixths of a node's packets are its clients'. If those stay on the node's machine, do the other hops get quick enough to judge 150 ms?
2. Do [the scheduler's](one-scheduler.md) waits cost such a keystroke more than they save? Six settings take turns in one run, so all meet the same hosts.

One machine has neither these hops nor the cores.
