# 109.7: Steady posts to another domain fell ever further behind

**Found by** the tester of answers. The fix of [held order](U38-small-faults.md) caused it.

**How it showed.** Over a link of 50 ms, an account posted 20 times a second for 30 s. Its next editor's first keystroke then waited 38 s.

**Cause.** To keep their order, `Submitter` sent an account's first deltas one at a time, a round trip each.

**Fix.** A first delta names the writer that it follows, and the host's `Intake` holds it until that one is saved. Up to 64 are on their way.
A host offers this only from format 5, when no node of an earlier release can lead it.

**A wrong guess.** Letting plain typing pass the line did not help: the keystroke in the script begins a message.

**Tests.** `steady_posts_hold_up_the_accounts_typing.py` waited 36 s, and now 0.1 s. Two new cases of `HeldOrderTest` fail if the host makes no offer, and five of its seven fail if the host offers it and does not obey.

**Cost.** Two new fields between domains. A write of over 4 KiB still waits for those before it, and so does every write to a host of an earlier release, which cannot keep an order.

## 109.8, which has no fix

Until a domain's upgrade from 0.4.0 is finished, a restart can reorder its held writes, as in 0.4.0. The order needs a row, since writers' ids are hashes, and the nodes must hold no row that 0.4.0 does not write while the operator may still go back.
