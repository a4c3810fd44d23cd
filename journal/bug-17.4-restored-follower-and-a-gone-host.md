# 17.4: A restored follower gets nothing from other followers (open)

**Found by** the operator's tester, a model that did not write the code.

**How it showed.** A follower was restored while the host was gone. A fellow follower that it trusts held a later post, which it never got. It catches up if the host returns.
The promises say that a restored domain gets back every version that some domain it trusts holds.

**Cause.** A recovery asks only about conversations that the restored domain hosts, and a follower gives its copy to nobody but the host.

**Why it is open.** No fix was built, for lack of time. A follower would have to list and serve others' conversations, and so judge from its own copy, which may lack a removal, how far the asker may read.
The asker could accept the host's heads only while the key that signed them counts, which ends soon for a host that is gone.

**Test.** `RestoredFollowerTest.orFromAnotherFollowerIfTheHostIsGone`, expected to fail.
