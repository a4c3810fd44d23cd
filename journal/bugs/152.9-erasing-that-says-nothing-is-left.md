# 152.9 and 155.13: commands that erased nothing, or some, and did not say so

**Found by** two testers (models).

**How it showed.** In a conversation with 64 attributes, its owner got 404 for erasing a message, and `erase-messages --person` exited 0. So it did for a misspelt person. `lattice erase` stopped at a bad id of a list, without naming it or those that it skipped. `lattice scrub` got 500 before the upgrade was finished.

**Cause.** Erasing raises the rule level, which takes an attribute. The refusal of the raise was swallowed, the salt was then refused, and every unexpected refusal was reported as "not found", which the command takes for "erased whole". The scrub threw its 409 inside a read, where any exception counts as a bug.

**Fix.** The host checks for room before it marks, and says that an editor must remove an attribute. That also covers what 0.6.0 stored. No other refusal becomes "not found" any more, and the command exits 3 for these. It refuses a person who has no account, or no message at all if they are another domain's. `erase` checks its whole list first, shows invisible characters, and lists what it skipped if it has to stop.

**Options that lost.** Not counting `rules` would make other members reject the raise. Refusing a 64th attribute would lower a documented limit, fail each successor of a conversation with 63, and still need the message for old data.

**Tests.** `ErasureVerdictTest.aFullListOfAttributesIsNamedAsTheObstacle`, and `EraseCommandsTest`.

**Cost.** None in speed or format. An operator needs an editor's help, or must erase the whole conversation.
