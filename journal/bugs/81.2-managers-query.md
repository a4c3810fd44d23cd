# 81.2: Entra ID's query for a manager failed

**Found by** the tester of outside services, with the calls of Microsoft's tutorial. `manager eq "ID"` got 500, or found nobody.

**Cause.** A manager comes under two names and in three forms. The library throws when it compares an object with a string.

**Fix.** Filters see the manager in one form under both names, and setting one replaces the last. Comparing any other complex attribute gets 400.

**Test.** `ScimTest.aManagerIsFoundInEveryFormAndTheNextReplacesThem`, which failed before. Entra ID itself was not tried.

**Cost.** None.
