# 82.13: A node that died during a move of its shard was never replaced

**Found by** the seats tester. Two drains never ended, and the shard stayed on two copies.

**Cause.** The move needed both other seats, and nothing else was planned for a shard with a move.

**Fix.** A move that has lacked a seat for 30 s is given up if that lets a leaving node's seat move, in that shard or to that newcomer.
Two relatives: a copy that gets no further for ten minutes is given up, and its newcomer is chosen last for an hour. And a newcomer that is drained once seated no longer holds its move open.

**Test.** `PlansEndTest`, over seeded cores, zones and failures.

**Cost.** What the abandoned move had copied may be copied again.
