# 92.2: A saved hook's repeat got `key_reused` across the upgrade

**Found by** the tester of upgrades, a model. Markdown posts did too. It came from the fixes of 83.1 to 83.4.

**Cause.** A repeat is known by its delta, and those fixes changed what some markup becomes.

**Fix.** Release 0.4.0's readings stay, as the `Earlier…` classes. Until `finish-upgrade`, a write with a key is read that way, since such a node may get its repeat. A repeat is tried in both readings, for ever (`Readings`).

| Option | Why not |
|---|---|
| Take any text under an old key for its repeat, or any that is much alike | A key that was really reused would lose its text under a success. |
| Store a digest of the request | Release 0.4.0 stored none. |

**Tests.** `ReadingsTest`, and `repeat_across_the_upgrade_is_called_another_request` among the system tests. Once, 40,000 random texts were read both by these classes and by 0.4.0's own, and none differed.

**Cost.** Markup with a key is parsed twice, and keeps 0.4.0's faults until `finish-upgrade`. About 450 lines of old code stay. Markdown that is now refused for its parsing time is refused as a repeat too.
