# A follower denied a version that its host had saved

**Found** by the record tester, an independent model, with no fault. Later testers met the same in `PUT C/read`, in a private reply's 403, and as an `Open` of a forked copy that was never answered (8.11, 9.5, 9.6).

**Cause.** A waiter took any answer of the host, even one to a want that had left before it began. Several calls did not ask at all.

**Fix.** An inquiry has a ticket, and the leader answers it only from a want sent after it came (`Inquiries`). A call that finds no conversation, version, message or parent's participant asks, waits for the copy, and tries again (`Absence`). In doubt it is 503. A socket at a stopped copy is answered from that copy.

**What failed first.** A newcomer was let in as soon as the invitation arrived, at version 1, and `KeyLifetimeTest` caught it. They now start at the host's head.

**Test.** `AbsenceTest`.

**Cost.** A 404 or 400 at a follower takes a round trip to the host, and is 503 after 5 s if the host is away. Calls that find what they name pay nothing.
