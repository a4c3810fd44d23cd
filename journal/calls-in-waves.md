# Calls in waves, and a crowd of pages

## The problem

150,000 pages took 268 s to connect, against 26 for plain clients. [The profile](what-a-page-costs.md) was flat, and we put a page's cost down to the
450 messages that its calls cause between threads and nodes. A crowd of 15,000 pages was in after 6.9 s, against 2.3, and the goal is 5.

## What we tried

| Design | |
|---|---|
| Waves | While 32 reads or marks are under way at a node, new ones begin together, every 4 to 32 ms. One shard gathers a wave's lists, so their questions share writes and barriers. |
| Waves that give way | They also begin behind typing, and wait up to 3 s while 500 clients a second arrive. |

**Neither is in the product.** The second is `benchmarks/variants/calls-in-waves.patch`.

In [the small copy](a-pages-hidden-cost.md), one run each on a shared machine, 17,000 pages loaded in 66 s and 593 CPU-seconds without waves, and in 75 s and 640 with them and with fewer barriers.
Unchanged code took about a tenth longer in the second run. Consensus and the network fell from 97 CPU-seconds to 87.

**The guess was wrong.** The kernel had only a tenth of the time, and a full loop gathers its messages by itself. The rest is spread over every step of a call and of a question, so only fewer of those would help much.

`limits/crowd-15000.json --focus 0 --node-cores 2 --like-browsers`, one run each on 32 cores. The host held up the last two, and the first of those far more, so they do not show which design is better.

| | All are in | Bystanders' p99, ms: as it comes; once it is in; at the kill | Last call answered |
|---|---|---|---|
| Neither, earlier, on a quiet machine | 6.9 s | 111; 62; 243 | 24 s |
| Waves | 12.5 s | 422; 209; 1,285 | 34 s, and some timed out |
| Waves that give way | 7.6 s | 176; 79; 126 | 24 s |

## What stands in the crowd's way

A busy node accepts about 2,000 connections a second (`AcceptPace`), which is about what their handshakes cost a core. Three nodes so take 15,000 sockets in 2.5 s, as measured for plain clients.
Each page adds a connection for its calls, in the same queue of the kernel, which holds 4,096. **So the floor is 5 s,** before any socket that was dropped has tried again. We read this in the code, and did not count the drops.

No rule for calls can help, since they have been accepted by then. Either the welcome tells a page to put off its calls, or calls go over the socket. Neither was built.

## The other loads with pages

One run each, on the same host.

| Load | p99, ms | |
|---|---|---|
| `limits/hot-4.json --focus 0,1 --like-browsers` | `delivered` 103, `saved` 109 | Met |
| `limits/crowd-line.json --focus 0 --node-cores 1 --rate 4`, with plain clients, and cut to 8 s a phase | 5,176; 3,331; 314 in its three phases | **Missed.** Both followers' cores were full. [It had 112-125](clients-that-stay.md) before each loop had one scheduler. An audience's wait had just been halved, which has since been undone for such nodes. |
| `hot.json --like-browsers`, with all 90 nodes | | Not measured: it had not ended after 280 s. |
| `federation.json --focus 0 --like-browsers` | | Not measured. Its pages connected in 96 s, and it was stopped at 280 s. |
