# Tags for authors, and tables for each key

## The problem

After [checking once](checking-once.md), signatures are still a fifth of what a keystroke costs. Two designs could cut that further. Both were built, and **neither ships.**

## Tags

`benchmarks/variants/tags.patch` applies to 0bbe7ce2. It follows [the design](authors-tags.md), with three changes:

- A tag covers the batch's root **and its signature**, not the delta. So a host cannot put a false proof beside a true tag, and a submission needs one tag for each reader.
- The host names the readers' domains, and the author uses the keys that it knows from its own links. No key is passed on.
- One node checks each stored block's signatures in the background.

Two equal domains ran together, one with the patch, among stand-ins that all made tags. Each row is one run. In the first the host stole a quarter of the cores, so the counts are firmer than the CPU.

| For twelve versions | Signatures: checks; ms | Tags: checks; ms |
|---|---|---|
| `own/average-domain.json` | 5.8; 3.28 | 4.5; 3.46 |
| `hot.json`, a follower. The load tool lagged. | 8.3; 4.66 | 6.9; 4.67 |

**Tags saved 1.3 checks, which should be 3% of the CPU, and none showed.** They also put work on the leader: making, keeping, passing and checking them. Its share of a core was 44% against 36% in the first row.

We had expected a crowd to be where they pay. But a crowd's block keeps the last signature of hundreds of writers, and someone must check those, or a thief of the reader's key would never be noticed. So the checks mostly moved from the leader to a sibling. Nor do tags spare the host any.

They would also weaken two things. An author and a host together could show an edit that cannot be proved, and a host with a follower's stolen key could show it edits in anyone's name.
The patch stops such a conversation, but a later check may still cut what was shown. Nobody has reviewed it.

## Tables

A domain checks the same few hundred keys for days. With a table of each key's multiples, a check needs about 75 additions of points, and no doubling. None of our libraries offers that.
`benchmarks/variants/key-tables.patch` applies to 490a076e, and needs a build without the linter. It is about 200 lines of curve arithmetic in Java.

| | Corretto 2.5.0 | Tables | BouncyCastle 1.87 |
|---|---|---|---|
| A check on a busy machine, µs | 74-81 | 42-47, with 200 keys in turn | 138-154 |
| A domain's CPU without the JVM's threads, ms a second | 648 | 589 | |

The second row has the medians of seven and eight periods of 3 s, which took turns within one run of `own/average-domain.json`. Single periods differ by 10%.

So **tables save 9%,** more than tags, with no change of protocol or trust. They take 165 KB for each key. They lost because a fault in our own arithmetic could let a forgery pass, and we keep to libraries that others maintain and audit.
If one of those gains such tables, use them. The patch makes its tables slowly, on the loop, and has been tried only on this project's tests.
