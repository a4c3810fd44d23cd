# One budget of bytes

## The problem

Three reports had one cause. 300 event streams that nobody read took a domain's direct memory: on the release, all three nodes
logged `Cannot reserve 4194304 bytes of direct buffer memory` within seconds of `OverloadBenchmark`'s second phase.
130 open conversations of 10 MB filled the heap, and the leader hung without exiting. One account's posts to a dead host filled
the outbox for everyone, and the error blamed a healthy host.

Each interface had its own limit or none, and no limit knew whose bytes it was counting. Reading the code found relatives:

- A whole HTTP answer was copied to direct memory at once, however large.
- Each snapshot was a copy of the document, so a thousand opens of one 10 MB conversation were 10 GB in one turn.
- The cache evicted 64 books a turn, in a rotation that small open books could make longer than loads needed to outrun it.
- A document made of a few large pastes was never stored, since storing went by versions. Each load replayed it all.
- A host loaded a document for each conversation in a peer's backlog, in one turn.

## What was chosen

`Budget` divides the heap by use. `Pool` divides a use among owners, with two operations: ask first (`refusal`) for what can
wait, and count afterwards and shed for what grows by itself. Connections, open documents and calls use it. The outbox and
unanswered deltas cannot be shed, so they only refuse, from counters.

| Question | Options | Why |
|---|---|---|
| One pool or a part for each use | One pool wastes less | The uses are freed in different ways, and the outbox not at all. With one pool, a dead host would close readers. |
| Whom to shed | Whoever adds next, as before; or whoever holds most | The first punishes the innocent, who are most of the traffic. |
| Too many open documents | Refuse; or unload idle ones under their viewers | Unloading would let one account follow any number. But cursors and retried edits all need the document, so it turns a memory limit into a loop that loads for ever. Not built, not measured. |
| A document that many have open | Charge each in full, or divide | In full, a crowd of 1,000 on 1 MB would count as 1 GB. Divided, the claims sum to the real memory. |
| Knowing a weight before loading | Load and then refuse; or keep it in the book's row | 3,900 refusals then take about a second, not 3,900 loads. |
| Where a stream's backlog waits | Rendered, in the socket; or as the shared frame | Shared frames cost nothing for each further reader, and no JSON is made for one who does not read. |
| A call over its share | Refuse at once, or queue | An ordinary program with 50 parallel reads should not see errors. |

The kernel is told to keep at most 64 KiB unsent for a client. Otherwise megabytes for each stream would hide there, outside any share.

A keystroke pays for none of this beyond a few hash lookups: a writable socket with little queued, and input under 4 KiB, hold no claim.

## What went wrong on the way

- "One claim may be any size" had no end, so a lone socket was never shed. An older test caught it. The limit is twice the pool.
- The outbox's reserve for newcomers let in a whole window of pastes for each new conversation: 37.9 MiB against a share of 24.
  It now counts the delta that asks.
- Pacing loads where a client asks was not enough, because the host loads for remote writers too. Without the pace in `Intake`,
  held edits to 60 documents brought 87 MB into a node with a 48 MiB budget.
- Opening six 10 MB conversations on each node at once gave other people a p99 of 249 ms, from encoding the snapshots back to back.
  With snapshots paced it was 138 ms. One run each, on a shared machine.

## Pastes and inboxes

With memory in hand, writing was the worst phase. An account could submit 32 MiB a second to each node. At about 30 MB a second of pastes,
others' p99 was 471, 168 and 543 ms in three runs, with up to three changes of leader. A fourth, at four tenths of the size, had a median of 36 ms and a p99 of 439.

Two changes went in together, so their shares are not known. The median became 12 ms and the p99 128, over 61,000 keystrokes.

- Deltas of over 512 bytes get 4 MiB a second, after a burst of 64 MiB. A lower rate for all deltas would have slowed a backlog of typing, and
  stopped the account's own keystrokes while it pastes. Writing 13 GB now takes 17 minutes.
- A round took 512 KiB, writer by writer, so one account with 200 writers had 200 turns before a keystroke. Now keystrokes go first, and then about 128 KiB of pastes,
  account by account.

Listing an inbox of such conversations gave others a p99 of 782 ms. We blamed the loads and paced them, and it was 1,003 ms. Counting unread messages goes
through all of a document that its reader wrote and never marked as read, loaded or not. With that paced too it was 52 ms, in a run with 130 conversations.

## What is still weak

The leader still changed once in those 17 minutes, on a machine with more work than cores. Why is not known. Opening eighteen 10 MB conversations at
once gave a p99 of 138 to 411 ms, which leaves the least margin. The rate is for each node and each account, so many accounts can still fill the log.

Shares are by account. Several accounts together can fill a part, and then only newcomers with little get in.
A conversation's weight is an estimate.

## Exiting

`-XX:+ExitOnOutOfMemoryError` misses two cases. Direct memory fails with an ordinary error, which Netty treats as one connection's
trouble. And ZGC throws only when it can free nothing, so a nearly full heap crawls instead. The first now goes to the loop's fatal handler.
The second is `Exhaustion`, which counts whole collections rather than seconds, so that a starved collector or a paused process is not mistaken for it.
