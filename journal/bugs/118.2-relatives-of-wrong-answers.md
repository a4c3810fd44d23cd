# 118.2 to 118.5: What the fixes of answers beside held writes had missed

**Found by** the tester of the fixes of answers, a model.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 118.2 | After an override, a node that had run on through it answered the repeat of a saved write with 404 while the host was away. | It trusted a held departure, since its copy had been current once, before the override. | Only a catch-up in this era counts. |
| 118.3 | A mention that arrived while the decline of an earlier invitation was held was never pushed, though the host refused the decline. | Someone who is leaving was passed over for good. | The mention's row stays until the departure has its answer, for at most a day, and that person is then judged again. |
| 118.4 | An editor's demotion of Dan was held, and then the only owner of her domain left. Dan became the owner. | Heirs were ranked by the copy's roles. | They are ranked by the roles that the held writes would leave. Declines and hand-backs use the same ranking. |
| 118.5 | A domain that 0.4.0 had once restored answered 503 for 202 after a restart, if the host was away at `finish-upgrade`. | Only hosts that were confirmed at that moment were noted as caught up. | So is each with which the node has caught up since it started. |

**Tests.** The finder's scripts, each of which failed before: `override_denies_a_saved_write_at_a_survivor`, `held_decline_loses_a_mentions_push`, `dismissal_ignores_anothers_held_demotion` and `catch_up_is_not_noted_if_the_host_is_away_at_the_finish`. No tester has tried these fixes.

**Cost.** After an override, a node that ran on gives 503 for a denial until it has caught up with the host, as one that restarted did already.
While a push waits, the leader looks at its row every 50 ms, and a new leader repeats that mention's other pushes.

**What remains.** If every node restarts between the catch-up and `finish-upgrade` with the host away, none knows of it, and 118.5's 503 lasts until the host is back. If the host refuses a held change of role, the heir was chosen as if it had been saved.
