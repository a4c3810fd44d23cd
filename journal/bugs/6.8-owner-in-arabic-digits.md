# A change of language made a node refuse its own folder

**Found by.** An earlier reading of the code by a model, confirmed on a real node.

**How it showed.** With `-Duser.language=ar -Duser.country=EG` the node's number did not match.

**Cause.** `owner` was formatted with the locale's digits, and compared as text.

**Fix.** It is written with ASCII digits, and read with any.

**Test.** `OwnerFileTest.theMachinesLanguageDoesNotMatter`, and a folder that has Arabic digits.

**Cost.** None.
