# 117.1 to 117.6: What the fixes of order left or caused

**Found by** the tester of order, a model, who saw each script fail twice.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 117.1 | Text overtook a removal that was made in the web app. | Only first deltas counted as changes of people. | Any held delta does. |
| 117.2 | A removal overtook an editor's earlier invitation, or its farewell. | An editor's deltas took their place when they were about to be sent. After an outage that was behind every change. | Each takes its place when it is held, and a change waits for what was held before it. |
| 117.3 | A step down to reader overtook typing, if an invitation followed. | It stopped waiting, to avoid a circle that 117.2 made. | Its own rule is gone: it is a change of people like any other. |
| 117.4 | After `finish-upgrade`, posts still took a round trip each. | The host said that it keeps order only as a connection began. | It also does at the next submission. |
| 117.5 | A stopped copy's posts swapped on a new connection. | They were sent again before the host's offer came, and named nobody. | They always name their predecessor. An earlier host ignores that. |
| 117.6 | Refused writes took a round trip each. | The host freed a waiting delta only when its predecessor was saved. | A refusal does too, and none is made out of turn. |

**Tests.** The tester's eight scripts, and five more cases in `HeldOrderTest`.

**Cost.** A change of people just after typing leaves a round trip later. Each held keystroke takes an entry in a map.

**What remained.** Only the order of first deltas was stored, so a new leader guessed the rest. I believed that its guess was safe for removals, and [it was not](120-the-order-of-held-writes.md).
