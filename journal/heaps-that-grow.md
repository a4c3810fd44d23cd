# Heaps that grow under load

## The problem

`surge.json` had a p99 of 10 s in one run, and 2.4 s with `-Xms2g`. ZGC lets garbage fill all the heap that it may aim for, and the thread that
allocates takes the fault for each new page: about 4 s a GiB on our virtual machines. That thread is the loop. It happened in two places.

- The load tool started nodes that share a machine with 256 MiB, untouched.
- A node aimed for two thirds of its largest heap, which is 4 GiB on a machine of 16, and touched only the first.

In both, the heap grew fastest just when the load came. ZGC also gave back pages that had been unused for five minutes, so it could happen again.

## Options

These were compared by reasoning, not by runs.

| Option | Outcome |
|---|---|
| Touch a quarter of the memory at the start | No stall at all. But a node on a large machine would take up to 8 GiB and half a minute to start, and a few on one laptop would exhaust it. The JVM cannot cap the first heap apart from the largest. |
| A thread that allocates ballast to touch pages | ZGC hands out touched pages first, so the ballast takes those and leaves the loop the new ones. |
| Stay at 1 GiB | The largest domain [needs about 3 GiB](spare-cores.md). |
| **Aim for four times what survives a whole collection, and get there at 16 MiB/s** | Chosen at first. |

An everyday node keeps under 300 MiB, so it stays at about its first heap on any machine. A large one still pays for each page, but once, and at most about 6% of the loop on average.
The aim takes at once any memory that the collector had to touch anyway. With a test program that kept 490 MiB, on options for 16 GiB, the aim began to rise 5 s later, and the heap followed it.

The load tool's nodes now touch the shipped 1 GiB, or their share of a third of the memory. Only `lattice up` keeps the small untouched heap, because it should start quickly.

## Growing on another thread

At 38,000 keystrokes/s, five-core nodes were still under 2 GiB 45 s into the load, and collecting half of the time. Starting them with 4 GiB [halved the p99](a-keystrokes-budget.md#each-change).

So the ballast was tried after all. An array that is larger than any gap among the touched pages gets new ones, and one as large as the whole heap always is. A thread of its own now doubles the heap that way, and the aim follows.
It does so when the node keeps a third of the heap, when young collections take an eighth of the time and it keeps a twelfth, or when the node has twice as many loops as its heap has GiB.
At 48,000 keystrokes/s and more, nodes then took 5.7-7.2 GB of their 20 GiB. A node with 4 GiB is at its aim from the start, as before.

## The largest domain

`own/large-domain.json --focus 0 --node-cores 4` on 43c6743, one run of 45 s without history: 22,000 clients and 18,650 versions a second, with options for 16 GiB.
The p99 was 65 ms, the longest pause 1 ms, and no allocation stalled. The heaps settled at 1.7-2.0 GiB about a minute and a half after the start. The leader then collected for 0.3 s in every 8.

What the change gains in `surge.json` by itself was not measured.

## The ballast froze the giant

In a full-size run the first half minute of typing had a p99 of 23 s and three changes of leader. We had put such starts down to cold code. A flight recording of one node showed its heap growing from 2 to 4 GiB just then.
The ballast, by then in pieces of 16 MiB, did what the table above says: it took the touched pages first. Each new piece took about 180 ms on that machine, and every thread that needed a page waited behind it, for 80 to 580 ms at a time, for ten seconds. The node's loops got a fifth of a core each.

| Option | Verdict |
|---|---|
| Smaller pieces, with rests | The ballast still takes the touched pages, and the node allocates faster than the host finds memory. Not built. |
| Touch other memory, free it, and hope that the heap gets it | Not built. |
| **Read ahead in the heap's own file** | Chosen. ZGC keeps the heap in a file in memory, and fills it from the start. `HeapPages` maps the next part, read-only, and touches it. That needs no ballast, no lock of the collector's and no whole collection. |

A test program allocated about 350 MB/s on four threads while its heap went from 1 to 3 GiB, on a machine that finds a GiB in one second. One run each:

| | The longest wait of a thread | Its waits of over 2 ms, together |
|---|---|---|
| Ballast | 12 ms | 176 ms |
| Reading ahead | 2 ms | 0 |

It rests on how the JDK keeps its heap, which `HeapPagesTest` checks. Without such a file the aim simply rises.
A node with three loops now also grows to 4 GiB as soon as it has them, as one with four did. The giant's nodes have either.
