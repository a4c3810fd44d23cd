# 153.9: someone under a hold could find that out

**Found by** a tester (a model) in an operator's role.

**How it showed.** The subject of a hold created a conversation, erased it, and was told that his domain had `kept` it. A colleague was told `pending`, and then `erased`.

**Cause.** Users got the same report as operators.

**Fix.** While a domain has a hold on any person, all its users get `may_keep` for their own domain, after an erasure as they did before it. Their own server does that, so it holds whoever hosts. Other domains' users, and operators, see the true state.

Telling only the subject `erased` would have been a lie about their text, and telling only the subject `may_keep` would tip them off as well.

**Not fixed.** After a message is erased, playback opens again once the domain has scrubbed, and under a hold it does not. A subject who compares that with a colleague's can still tell. Closing it would take a blank history that is made as it is read.

**Test.** `ErasureVerdictTest.aHoldsSubjectIsToldWhatAColleagueIs`.

**Cost.** While such a hold exists, a user must ask the operator whether their own domain has erased something.
