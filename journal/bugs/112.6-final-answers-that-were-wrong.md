# 112.1, 112.6, 112.7, 114.6: Wrong answers beside held or slow writes

**Found by** the tester of records (112), and the testers of upgrades and of clients (114.6, also as 115.8). All are models.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 112.1 | With the host down, the only owner made Dan a reader and Cat an owner, and left. Dan ended as an owner. | The owner had no saved write, so his departure was a dismissal, whose heir was chosen by the copy's roles. | Someone with held writes names no heir. |
| 112.6 | A saved write was repeated by a former member, at a node that paused for 7 s, and got 404. | An outsider's repeat hides every failure as 404, also the refusal of a call that has waited too long. | That refusal comes first, as 503. |
| 112.7 | Bob's server was declining a blocked person's invitation when someone else added him. His post got a final 404. | Any held departure counted as his own wish, which needs no word from the host. | No denial is final while a decline awaits its answer. |
| 114.6 | A domain that 0.4.0 had once restored answered 503 for 202 after its upgrade and a restart. | The first catch-up was noted only when a host's state changed under format 5. | It is also noted when the format is raised. |

**Tests.** The finders' scripts, which they saw fail: `dismissal_ignores_held_role_changes`, `slow_repeat_of_a_saved_write_gets_404`, `held_decline_gives_404_for_a_later_invitation` and `once_restored_domain_answers_503_after_the_upgrade`.

**Cost.** While a decline cannot reach its host, that account's calls there get 503, as they do for a name that does not exist.
Before `finish-upgrade` no catch-up can be noted, so 114.6's 503 remains until then. The write is held all the same.
