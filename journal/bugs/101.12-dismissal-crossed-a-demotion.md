# 101.12: A dismissal that crossed a demotion was forbidden

**Found by** the tester of records, a model. It mirrors [93.8](93.4-dismissals-went-by-an-old-copy.md).

**Cause.** Bob's server took him for the last owner, so his dismissal named an heir. The host had demoted him meanwhile, and only an owner may name one.

**Fix.** That refusal leads to a hand-back too: once the copy shows the demotion, the leader leaves without an heir, and the call stays `held` until then. A hand-back now has version 1 as its base. Otherwise its own refusal would start another, after the call had answered that nothing changed.

**Test.** `CrossedDismissalTest`, as editor and as reader, which failed before, and `leaving_is_forbidden_after_a_demotion.py`.

**Cost.** A round trip more in that case.

**A second change of role** that crossed the hand-back had it refused for good. The dismissal's row now stays until a hand-back is saved or none fits, and the leader tries up to eight, each under an id that follows from the last. What a log entry does is unchanged. Two cases in `CrossedDismissalTest` failed before. While a hand-back is held, the leader looks at its conversation once a second.
