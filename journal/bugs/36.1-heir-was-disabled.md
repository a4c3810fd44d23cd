# 36.1: A restore kept a removed owner whose heir was disabled in the backup

**Found by** the tester of [31.1's fix](31.1-second-restore-undoes-a-removal.md), a model that did not write the code.

**How it showed.** The heir had been enabled since, and had removed the other owner. After a restore that owner read new text.

**Cause.** The restored history still called the heir disabled, so the removal was refused with `last_owner`. The plan knew roles, but not standings.

**Fix.** Where the last present owner must go, the host first states that an absent owner of its own is present, or else that the departing one is disabled. After the change it states what is true.

**Test.** `LoweringsTest`, whose histories now change standings too, and in which no planned change may be refused.

**Cost.** Such a history has a statement that is untrue for one version. Another domain's last present owner stays if this domain has no owner.
