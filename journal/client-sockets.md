# Writing to clients' sockets

## The problem

A node has one core and up to 8,000 WebSockets, and most of what it sends is one small frame to each
of many clients. It must also stay within its memory when clients stop reading, or start large
messages and never finish them.

## Options

One loop thread sent 150-byte messages to 4,000 loopback WebSockets, 60 rounds after a warm-up round
of the same size. The figures are that thread's CPU time and allocation for each client in each round.
There were three runs, on a shared AMD EPYC machine at a load average of 14.

| | 1 message a turn | 3 messages a turn | Allocated, 1 and 3 |
|---|---|---|---|
| Netty's `WebSocketServerProtocolHandler`, `writeAndFlush` for each | 8.4-10.8 µs | 26.3-31.3 µs | 240-288 and 720-864 bytes |
| Our own queue, one buffer at the end of the turn | 11.8-12.9 µs | 9.6-12.5 µs | 104 and 114 bytes |

We expected our own framing to be cheaper for a single message, because it skips the pipeline and a
promise. It was not: in these runs it was 2-3 µs dearer, which is about the spread between runs.
The system call is nearly all of the cost, so only making fewer calls helps. Netty's encoder with a
delayed flush would save those calls too; we did not measure it.

## Why the queue stayed

- Waiting frames are heap `ByteString`s, and at most 64 KiB of a client's backlog is copied to direct
  memory at a time. Netty copies each whole frame there at once, so a hundred slow clients opening a
  10 MB conversation would ask for 1 GB.
- One piece leaves in each turn, so a large snapshot does not hold up other clients' keystrokes.
- Its size is the exact backlog, which the domain uses to find clients that are too slow.

Netty still does the handshake and decodes the input. The part that is ours is the frame header.

## Limits on input

A limit for each message is no bound: 64 connections that each leave a 4 MiB frame unfinished would
use all of a node's direct memory, without signing in. So unfinished input is also counted over all
connections. Past 48 MiB, a connection that adds more than 4 KiB is closed. Someone who keeps that
budget full can delay large pastes, but not keystrokes.
