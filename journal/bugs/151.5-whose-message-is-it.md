# 151.5: whose message is it?

**Found by** a tester (a model). The tick was known from reading.

**How it showed.** Ann erased a conversation and kept its text. Erasing Ann's messages later wiped what Bob had written, since a successor's messages are all signed by its maker. And anyone who ticked a letter of a message became its editor, after which its author could not erase it.

**Cause.** The choice went by who had signed the message, and the right to erase by who had touched it. Both stood in for whose words it holds.

**Fix.** A copied message is its first author's. `FirstAuthors` reads that from the delta by which the successor's maker wrote it. The `copied` attribute in the present text was the obvious source, and lost: any editor can set it, and so aim an owner's erasure at someone else's message, and it goes when the text is deleted, which is when erasing matters most. Only an owner, the host's operator or the maker can erase a copy, since it may hold several people's words.

An author is now barred only by an editor who has inserted text that is not erased yet. The items' stamps tell that. A tick, a format or a deletion bars nothing.

**Tests.** `ErasureVerdictTest.aCopiedMessageIsItsFirstAuthorsWhateverBecomesOfItsMarks` and `anothersTickLeavesAMessageItsAuthorsToErase`.

**Cost.** A choice by author reads the conversation's first block, and in a successor those with the copies. The search ends at the maker's 65th message of their own, so copies that a much later repeat added behind those count as the maker's.

**A second tester** found four things.

| How it showed | Cause | Now |
|---|---|---|
| Bob rewrote his copied message, and a second successor gave it to its maker, whose erasure took it. | Copying still went by the present marks. | It asks `FirstAuthors` first (`second_successor_gives_a_rewritten_copy_to_the_maker`). |
| A count among 100,000 copies held its shard for 1.4 s, and the leader changed. | Each message's search read its whole delta. | A delta is read once, and the wait was 0.7 s (`counting_a_persons_messages_in_a_successor_stalls_the_host`). It still runs on the loop, now also when a successor is continued. |
| An erased copy counts as the maker's. | Its mark is blank in the history, and nothing else records it. | Open |
| `erase-messages --person` passes over a successor that they were never in. | It walks the conversations that they took part in. | Open |

A message that is no copy, but to which an editor has given a `copied` mark, still counts as that person's in a successor.
