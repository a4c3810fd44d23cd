# What erasing and quicker repeats broke

**Found by** a tester who wrote none of it, with scripts on real processes, new seeds, and the whole of the Java tests. None of it was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore, a stream that resumed from a lost version began again at version 0. | It was ended by resuming from a hash of 32 zeros. [Erasing messages](../erasing-messages.md) made that a stand-in, which agrees with any hash. | The stream ends without asking the shard. | `RestoredStreamTest`, `RenumberedVersionsTest` |
| By reading: a newcomer's such stream would end as `removed`. | They may not read version 0, which was checked first. | The same | `RestoredStreamTest` |
| An upload failed when the leader was lost. | `Leadership.attempt` began to answer false for a lost command too. The upload took that for changed rows. | `insist` repeats a lost command. The files' own repeat at each new leader is gone. | `FilesTest` |
| With a scrub ordered every 3 s, none ended in 200 s, and playback stayed closed. | Each moved the point up to which the log had to be deleted. | That point stays until it is reached. | `ScrubPaceTest` |
| By reading: under steady erasures, a large shard would be rewritten without rest. | The rest was a hundred times what the root's leader had taken, whose store is small after a split. | It goes by the slowest copy. A new leader knows only its own time until the next scrub. | `ScrubPaceTest` |

Both bugs in the first and third rows had tests already, in modules above the change. Neither change had run them.

## Where the test was wrong

| Test | Why | Now |
|---|---|---|
| Seeds 9200042 and 9200140, on c6a4247b | One delta removed someone and added them again. They begin afresh, but the checker saw no change. | It counts that as an addition. |
| Seed 7320175, on d399f7c6 | The answer to a resume crossed the client's second `Open`, which had made the checker forget the first. | It remembers until one is answered. |
| `a_hung_disk_counts_as_well_and_holds_up_a_split.py` | The split is refused, since the hung node does not serve. The case could not be set up, on 0.5.0 either. | That refusal is right if nothing stays pending. So only `FailingDiskTest` is left for a split that has begun. |

## What held

- Erasing a conversation left none of these on the disks: a message, title, attribute, link, key, held and refused texts, and an upload and its name. An upload that another conversation also had stayed there.
- Four random runs of 140 calls erased 33 messages among edits on old versions, files, kills and a domain that came late. All copies agreed and all exports verified. Two ran to the end of the scrub: their playback had every other text, and no erased one.
- Contributors, locks and restrictions refused all that they should, also beside a member on 0.5.0.
- 1,200 new seeds ran on five commits, and only the two above failed.
- 150 of the 315 or so system cases for servers ran, on seven commits, and none of those for clients. Three failed while the machine was overloaded, and passed later.

## What stays

- After a whole conversation's erasure, its authors still find their own refused text under `/refused` until the scrub.
- A member on 0.5.0 cannot leave an erased conversation, and both operators' `status` reports it as stopped.
- A contributor's "tick" may fall on any letter of another's message. That makes them its editor, so its author can no longer erase it.
- `message_erasure.py` was wrong in its one run, on b545f75f and an overloaded machine. For 300 s after its restore, the host did not list a domain that had joined after the erasure. Earlier in that run, a former member that had just been upgraded stopped its copy, since "version 6 lacks a signature". It still said `erased`. [Both were traced later](states-of-an-erasure.md).
