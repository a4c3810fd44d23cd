# Erasing messages

## The problem

[Erasing a whole conversation](erasure.md) removes a pasted password, at the price of the id, all playback and every hook. People need to erase one message, and operators all that one person wrote.
Removing the text is the easy part. A keystroke's entry has about six unknown bits, so the hash after it gives the letter away, and so do the base hashes and links of everyone who typed meanwhile. Their authors' signatures cover those fields.

## Options

| | Verdict |
|---|---|
| A floor with a checkpoint | About seventy readers of history must learn of it, a newcomer needs a second way to fetch, and everyone's playback goes. `benchmarks/variants/unfinished/checkpoints.patch` has its checkpoint. |
| Blanking the text and keeping the hashes | The smallest change, and a sham for anything that was typed. |
| Keeping the hashes and erasing the writer's id | 53 bits are too few, and a writer's other deltas have the id. |
| A span that ends at the message's last edit | An old message would cost seconds of signatures, not years. But the hash at its end confirms a guess at the whole text. |
| **Blank entries, up to a salted mark** | Chosen. Readers go on, and about twenty comparisons of hashes became `Blanks.agree`. A keystroke pays a few comparisons of bytes. |

## Who signs the blank history

A follower must be able to export it, lend it, and give it back to a restored host, which must not take a follower's invention.

| | Verdict |
|---|---|
| Followers fetch it from the host | They would swap what they have checked for the host's word, and a host under a hold has none to give. |
| A digest in a later entry | Segments within the span would have no signature, and every path that takes history would need a second mode. |
| **Canonical segments, and one signature of their heads' tree** | Chosen. Each member computes the same segments from its own copy, and with them every Merkle proof. If the host signs anything else, the member drops nothing. |

Each erasure covers all spans so far, so a conversation has one row, and a member that missed three erasures needs one notice. That is why the spans' total is limited.

Blocks end elsewhere on each node, and keep only each writer's last proof. So the block before a span can lose a proof to it, and no choice of the span's start avoids that. It gets a placeholder.

## What it costs

**A host can now send unsigned versions in anyone's name.** Nothing tells those from an honest erasure to a domain that lacks the original, and a host can make any domain lag. The copy is flagged for good before they are shown.
Requiring a mark first would add nothing, since the host makes marks. Receipts could lift the flag, if each author's domain signed the tree that it computed. That is not built.

The mark is in the history and needs rule level 2, where a whole conversation's erasure is only the host's word. A domain under a hold still has the true hashes, and must take a delta whose base hash the host could not check. Only a rule that follows from the history makes both agree.
So a member on 0.5.0 is in the way, where the design had it follow as `unsupported`. The owner can leave it behind, or erase the whole conversation.

Any base hash passes within a span. A delta from a branch that a restore gave up could therefore land at a wrong place there. All copies still agree.

An editor's wipe stays in the playback, so the design's confirmation of such spans is not needed. Its limit of a day for authors stays, since an old message takes years of signatures with it.

## Between the mark and the scrub

The first plan blanked every read. There are too many ways to read, and each gives a hash. So until its own scrub a domain closes the history before the mark, by the check that already hides it from newcomers.
Sockets are the exception: a device that was offline would have been told that it was removed, so it gets blank changes made on the spot.

Each node swaps its blocks by itself, as it packs. Three decisions on log entries read those blocks, and now skip the span: a base hash, a held delta's link, and the comparison of heads.
A span is swapped in one write. A copy can still have a true start and a blank rest, if it lagged, or a blank start and a true rest, if its host's leader changed. So a document takes each segment's own first hash where either is a stand-in.

Read marks and mentions hold hashes too. Three hundred readers' marks, a few keystrokes apart, would have given the text back.
A file goes only if no other version ever named it. Otherwise anyone could destroy a deleted file by naming it in a message of their own.

## What the tests found

A quarter of the random runs erase and hold. Their first 60 seeds found that a locked message refused its own mark, after the salt had been ordered. With that fixed, 70 seeds passed, which erased 105 messages.

| Found by | Fault |
|---|---|
| `MessageErasureTest` | An uploader's domain could drop a file before the host had fetched it, so a member under a hold never got it. That cause is inferred: the story passed once the host waited, for up to a minute, for due files before it signs. |
| The same | After a restore, a search's drafts on another thread showed what the loop's own listing withheld. |
| The system case `message_erasure` | A restored host no longer listed a domain that had come after the mark. |

`message_erasure` tells the design's stories on real processes, with history that 0.5.0 stored and a split host. Its first full run led to [seven more faults](bugs/states-of-an-erasure.md).
The other stories are `erasure_and_those_who_return`, `erasure_at_former_members`, `erasure_by_a_wrong_clock`, and `erasure_that_a_host_forges`, whose host runs a build with two changed lines. Neither a keystroke's cost nor that of blanking a long span has been measured.

Three stories end otherwise than the design had them. A member on 0.5.0 is in the way. An editor's wipe needs no confirmation. And a forgery stops nobody: a member that has the original drops nothing and tells its operator, and a newcomer is only warned.

## What is left

- A file cannot be erased apart from its message, nor what someone typed into another's.
- The flag for a host's word names a version, and not the messages that rest on it.
- The Java client keeps its writer after a mark. The web client takes a new one if nothing is unsaved.
