# A hash no longer names a version

Three faults with one cause: inside an erased span a version's hash is unknown, and each place that compared hashes had its own idea of that.

| Bug | Found by | How it showed |
|---|---|---|
| 151.11 | A tester, which is a model | Typing was refused with `bad_base` while a client caught up over a span. Its updates had a hash of zeros, the one hash that a host refuses. |
| 155.1 | Another | After a scrub, the repeat of a held or refused edit, or of a successor, got `key_reused`. It was made again with the stand-in, and compared byte for byte. |
| 151.16 | Reading | Any hash passed in a span. So an edit from a branch that a restore had lost landed in the wrong place, and a socket resumed across two histories. |

**Fix.** `ErasedHashes` says what a hash means there. Whatever a server gives out or builds on is the constant `Blanks.UNKNOWN`, before and after the scrub. Any other hash passes only where the version's number has had one meaning. From the first ambiguous version on, a resume diverges and the host refuses, except for a writer who has built on a version that was ordered since the restore. A repeat takes its base hash from its first try. If that was refused and left no text, any request with a base in a span gets its answer.

| Option that lost | Why |
|---|---|
| Comparing true hashes while a node has them | A newcomer could test guesses, and replicas would decide differently. |
| Refusing at the leader, with no format | A delta that waits there while the mark is logged would pass. |
| Excusing any writer with a delta saved since the restore | A lost writer's first resent delta can be based before the fork, and its second after it. |
| Leaving the hash out of a successor's `origin` | The app links to an origin by it. It can still confirm a guess at the whole of a text that is erased later. |

**The checker** again requires each saved delta's base hash to be true. It excuses only the hash that the random runs plant, which is no branch's. It now also accepts `bad_base` and `DIVERGED` from a restored or overridden domain for a true hash in a span, since nothing there can tell it from a lost one. Two of the first hundred seeds meet that.

**The first fix closed live clients.** A gateway resumes an open conversation when it turns to another copy, and an erasure could overtake that. Four of 400 seeds found it, 70003046 first. The gateway now says that it carries on, and such a resume passes in a span, as does one that had matched the head.

**Tests.** `ErasedBasesTest` and `LostBranchErasureTest`. Five of their six stories failed before, and the sixth shows who may go on.

**Cost.** The host's refusal needs format 7. On a domain that was ever restored or overridden, a device that resumes from within a span loads a snapshot. A new writer's first edit that crosses an erasure is refused there, and its text is kept. A member on 0.6.0 still sends its own clients zeros, and resumes them unchecked.
