# What one turn of the loop does

## Problem

A one-core node pays for each socket write, and bulk work must yield to live traffic. Reading Netty
4.2.21's `SingleThreadIoEventLoop` showed that it does not give us the second: by default it runs queued
tasks for up to a second before it looks at sockets again. A slice of bulk work that queues the next
slice would not yield at all. Netty also logs an exception from a task and carries on, which is wrong for
a replica whose state is then unknown.

## Options

- Netty's `maxTaskProcessingQuantumMs`. The system property cannot go below 100 ms.
- Netty's `ioRatio`. It gives tasks time in proportion to the time just spent on input, which is no fixed
  bound, and falls back to the full second when that was nothing.
- Deferring every task to the next turn. Each step of a short chain of tasks would then cost a poll and
  could cause its own write.
- Our own task queue, drained for at most 1 ms a turn. Chosen: short chains finish in one turn and share
  one write, and long ones let input in.

These were compared by reading, not by measuring. `NettyLoopTest` checks that a task which keeps queuing
itself lets the turn end.

Frames are copied into one buffer for each connection, and flushed after the turn's tasks. TLS then seals
a few full records instead of one for each frame.

## A wrong guess

Giving a channel its own receive allocator silently resets its reads per turn to one: Netty applies its
default only to the allocator that a channel is created with. A busy node would have taken a backlog
one buffer a turn. Connections now ask for 16 reads of 64 KiB.
