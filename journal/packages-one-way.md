# Packages that depend one way, and plain names

## The problem

Ten packages of `domain` formed one cycle. `Domain` and `Live` built every part, and the parts that answer calls took
`Domain` or `Live` to reach the rest. A leader's classes all took one `Office`, and a client's all took `Views`, so no
constructor said what its class used. A reader also had to learn that a `Book` is a conversation and a `Library` a cache.

## Options

These were compared by reading. None changes what runs, and nothing was timed.

| Option | For | Against |
|---|---|---|
| Give each caller the ledger and the leader directly | The narrowest | Both are replaced when the store is rebuilt, so a caller cannot keep them. |
| Put `Domain` below its callers | No interface | About sixty uses of `domain.inspector()` and the like change, and the entry point is no longer at the top. |
| `Domain` on top, callers behind `DomainAccess` (chosen) | Nothing outside changes but imports | `admin` and `program` still see all the services during a call. |

The cycle was thinner than it looked. Most of it was five small types in the top package, which only had to move down.
Two edges were real: the inbox's calls used `program`, and `Rewinds` was both a service and a caller. Both needed only
the way to answer in steps, which is now `PendingCalls`.

Passing each of `Office`'s seven parts singly would have given some constructors nine arguments. Nearly every class needs the
loop, the ledger and the rounds, so those are `LeaderTerm`. The other four go only where they are used.

Two of the three `Alarm`s were one idea, and are now `platform.Alarm`. It keeps both ways to stop: `clear` leaves the timer,
which is cheap for a keystroke, and `cancel` drops it. The two `Scope`s were not one idea: the log's also ends on a storage failure.

## Names

| Was | Is |
|---|---|
| `Book`, `Library` | `ConversationCopy`, `ConversationCache` |
| `Live`, `Domain.Parts` | `Services`, `Environment` |
| `Office` | `LeaderTerm`, `FetchParts` |
| `Chores`, the domain's `Scope` | `BackgroundWork`, `ScopedLoop` |
| `Doorman`, `Admissions`, `Acquaintances` | `AccountCheck`, `SignerGate`, `SignerPrechecks` |
| `Rests`, `Burden`, `Primer`, `Vigil` | `RoundSpacing`, `NodeLoad`, `TrigramBuilder`, `Watchdog` |
| `Courier` | `Submitter` |
| `Lane` | `SubmittedRun` in a session, `HeldRun` in an outbox, `WriterQueue` at a host, `ChannelState` between siblings |
| `Feed` | `HistoryFeed` to a peer, `EntryFeed` to a sibling |
| `Subscription` | `HostSubscription`, `EventSubscription` |
| `Connection`, but for the network's | `PeerConnection`, `NodeConnection`, `ClientInput` |
| `program.Line`, the log's `Leadership`, the relay's `Alarm` | `LocalConnection`, `Leading`, `TickTimer` |

## The arrow that stays

`split`, `files`, `people` and `erasure` use `lead.Leadership`, and that is `cluster`'s only tie to `federation`. A small interface was planned in its place.
But `split` alone sends and attempts commands, asks the siblings, listens for a new term, holds the leader's rounds, writes an entry alone, and reads and moves the leader's time.
The interface would be most of two classes, with one implementation, so we did not write it. Moving `Rounds` and the leader's time down to `ledger` first would make it small.

## A new reader of the docs

A model that had seen no code read the README and the pages that it leads to. It said correctly how a keystroke travels, and how a node rejoins after a restart, a reboot and an empty disk.
It stumbled in twelve places, mostly on words with two meanings: writer, entry, mark, epoch and copy. All twelve were reworded.
