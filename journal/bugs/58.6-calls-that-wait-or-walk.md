# 58.6: Calls that waited or walked kept their memory

**Found by** two testers, both models, on the real programs. It is the rest of [51.3](51.3-reads-of-a-silent-host.md).

**How it showed.** 80 accounts each kept three reads waiting for a silent host, or 40 accounts searched 1,500 conversations each. An unrelated account's inbox then took 5 to 10 s, or got 503.

**Cause.** A call reserved the most that it might need before it began, and kept that to its end: 2 MiB for a read, and 8 MiB for any listing, even of one conversation. Sixteen listings filled the 128 MiB for calls.
The fix of 51.3 fenced in one kind of waiting call, and left 32 MiB. A listing could not get that, or displace anyone, since its claim was as large as theirs.

**Fix.** A call has only what it uses.

- A read of a conversation begins with its request alone. It takes the memory for its answer once `Reads` has admitted it and has the version, so no wait for a host, of today or added later, holds any. A short message takes none.
  The claim used to keep an account to 16 reads at once, so a count does that now. Reads that have begun wait for memory in a line of their own. In one line they would stand behind the calls that wait for them to end.
- A listing takes 256 KiB, and 256 bytes for each conversation of its inbox, up to the old 8 MiB.
- What really keeps memory for seconds (listings, large pages of refused text, writes to other hosts) may have three quarters of the whole. Past half of that, a search ends its page after 0.5 s, and a write of over 8 KiB answers `held` without waiting. Both answers were always allowed.
- Searches take turns in a `BackgroundWork` of their own. Sixteen was the most that ran before. Without this, each step of every other call would wait for a turn of each search.

In the case of the searches, the bystander's slowest inbox, read and post now took 0.13, 0.18 and 0.16 s, and no search failed.

**Options that lost.** None was built.

| Option | Why not |
|---|---|
| A fence for each kind of slow call | That was 51.3. Slow calls still hold up others of their kind, and the next kind is missed. |
| Each wait hands its memory back through a hook | A wait that forgets the hook brings the bug back. Taking late needs no hook in `domain`. |
| Only ending slow calls when others wait | A read must be allowed its second for a healthy host, so 240 reads still cost a bystander 4 s. |
| Counting a listing as it grows, and ending the largest | Forty large inboxes would end each other before any was sorted, for ever. So a search gives way only after it has walked for as long as it sorted. |

**Tests.** `SilentHostTest`, `CallQueueTest` and `CrowdedSearchTest`.

**Cost.** A read of changes, participants or an earlier version passes the log's barrier once more. A listing whose inbox is not sorted yet first counts up to 2,048 keys.

**What remains.** Limits, which are stated: about 8,000 calls can wait on a node, and listings of large inboxes can wait for each other.
