# 151.4, at a host on 0.6.0: the dialog still erased more than it had counted

**Found by** a tester of the [first fix](151.15-page-erased-more-than-was-confirmed.md), a model. The dialog said "1 message". Its user wrote two more on another device, pressed Erase, and lost three.

**Cause.** That fix sends the version of the count, which such a host neither gives nor reads.

**Fix.** Without a version, the dialog counts again when Erase is pressed. If there are more, it erases nothing and asks again.
Naming the messages lost: the host's answer has only counts, and the page cannot tell which of them an author may erase.

**Tests.** "Counts again before it erases" in `erasure.test.ts`, which failed before, and `dialog_erases_more_than_it_counted_at_an_old_host` on the real release.

**Cost.** One more call, at such hosts alone.

**What stays** until the host is upgraded: a message that is begun between the two calls goes too, as do words that were added to a counted one.
