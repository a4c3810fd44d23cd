# Cursors in frames that go anyway

## The problem

With `--like-browsers`, `everyday.json` on 36 one-core machines had a p99 of 2.8 s, and 3.2 s in a later run. The first guess was that cursors defeated
gathering. That was true and had been fixed, and the second run shows that it was not the cause.

Counting frames found it. Every reader repeats its presence every 5 s, and each repeat was written to every other viewer. From the scenario's popularities that is
about 85,000 socket writes a second, beside 19,000 for the typing. A follower of a middling domain wrote 2.5 frames a second for each client, against 1.1 without cursors.

## Options

| Option | Outcome |
|---|---|
| Repeat every 30 s, and expire after 70 | It would also cut the frames from clients and between domains. But people would linger for a minute after a failure or a lost `gone`, and 0.1.0's clients and peers would see them flicker. Not built. |
| Hold each repeat until the viewer's next frame | The delay varies by seconds, so one lost repeat could pass a client's 12 s. Not built. |
| **The room repeats all its cursors every 4 s, with a heartbeat** | Chosen. A repeat that arrives only renews its writer. The room says `gone` itself after 12 s. The protocol is unchanged. |

A cursor that has moved, or a notice for the inbox, waits only for a frame that is due within 400 ms, as one is for whoever watches typing. Otherwise it goes at once.

## What it gains

One run each, 50 s, on different machines for the largest domain. The second also has standby sockets and other changes of that quarter of an hour, but not the inbox's notices.

| | Before | After |
|---|---|---|
| p50 and p99, ms | 586, 3,180 | 137, 1,094 |
| Frames a second for each client, on a middling domain | 2.5 | 1.2 |
| Actions that were gathered into another's delta | 40% | 18% |

The final run, with the inbox's notices, had 161 and 950 ms. What is left is the repeats on their way in: 600 frames a second on each of the largest domain's followers, which [had no room](one-core-tail.md) without them. In a profile,
cursors were about a tenth of a follower's loop and a seventh of a leader's. Only longer leases would remove that.
