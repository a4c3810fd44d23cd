# One signature a round

## The problem

everyday.json fell behind at three times its typists. At twice, the largest domain's leader used 0.88 of a core,
147 µs an edit, and the biggest single item was checking signatures: 17%, and 12% on other nodes.

A domain signed separately for each host, at most every 4 ms. That looked like batching and was not: 6,000
keystrokes/s over 132 links are 45 a link, so nearly each keystroke had a signature of its own, for the host and
every member with a reader to check.

## Options

| Option | Signatures a second in the federation, by arithmetic | Price |
|---|---|---|
| One for each link, and one for each round's heads | About 7,000 | |
| One for all hosts every 4 ms, and one for heads | About 4,200 | A wait of up to 4 ms |
| **One for all hosts and the heads** | At most 2,400, and fewer as rounds stretch | A wait of up to a round; longer proofs |
| Checking Ed25519 in batches | | None of our libraries can |
| Moving clients off the leader | | Not built: a third of the leader's work, but the siblings must take it |

Only the first and third were run. Each host's deltas are still a tree of their own, and the roots are joined
above. So a submission carries one short path more, not a path for each delta, and a backlog's slice carries none.
A submission and a push to one peer now also share a frame.

## What it gave

At three times the typists, signature checks were 7% of the leader. Relay bytes for a keystroke rose from 10 to
14 KB, since proofs are deeper and each is sent 22 times. With the other changes of commit 8a3bb0f and
[a cheaper parser](stamped-index.md), the leader used 0.79 of a core at 9,000 edits/s.

It does nothing for hot.json, where a domain has one host and 66 keystrokes/s: checks are still 28% of a
follower's leader. Waiting 15 ms to halve that would cost more than it saves.

## A trap

A host checks a submission's first proof and stores them all. Stray high bits in the sender's `turns` would shift
out of the deepest leaf's proof and spoil only the shallow ones, so a member could have made an honest host push
history that everyone rejects. The bits are masked.
