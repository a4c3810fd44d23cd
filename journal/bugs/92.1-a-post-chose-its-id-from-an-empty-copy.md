# 92.1: A post to a successor chose its id from an empty copy

**Found by** the testers of the web app and of records, both models. A key of the origin got `duplicate_message` in a successor that was still on its way. After a restore, the repeat of a saved post there got `key_reused`.

**Cause.** A message's id depends on whether its conversation is a successor. `Write.post` looked before the invitation had arrived, and only then waited for it.

**Fix.** It waits first. A repeat is also known by either id, so it no longer matters whether `origin` has been removed since.

**Test.** `SuccessorTest.soItDoesBeforeItsDomainHasTheSuccessorAndItsRepeatAfterARestoreIsKnown`.

**Cost.** A post by someone who is not in the conversation asks the host twice before its 404.
