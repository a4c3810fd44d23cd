# 114.2: A newer host refused a blocker's departure, and none followed

**Found by** the tester of the upgrade, a model.

**Cause.** At format 5 a host refuses such a departure if someone else has set the person's role since its base. A follower at format 4 does not move its row on to that version if the second person is blocked too, so it gave up.

**Fix.** After that refusal the leader waits until its copy is current, and bases a departure on the last version that set the role. No row changes, so it works at either format, and the sweep after `finish-upgrade` mends what 0.4.0 gave up.

**Test.** `ForgottenDeparturesTest.aNewerHostThatRefusesHisDepartureGetsAnother`, and `block_never_leaves_beside_a_newer_host.py`.

**Cost.** After such a refusal the history since the invitation is read once more.
