# A leader past its capacity

## The problem, still open

`everyday.json --typists 3` collapsed once, while other work took eight of the machine's cores: the p50 was 209 ms and the p99 102 s. With the machine to itself
the same seed had a p99 of 152 ms. The largest domain of `federation.json` showed the same shape at full typing. Some keystrokes wait until the load ends while most
pass, so it is starvation, not a queue.

To repeat it we gave four domains 6,000 actions/s, and for 30 s made the largest one's leader share a core with two busy loops. Its members then each lacked
600-900 of its conversations, and held 2,700-6,400 deltas for it. What it followed was barely late.

| Guess | Tried | p99 of those 30 s |
|---|---|---|
| | No change | 21, 25 and 16 s |
| The pacer takes a full core for a full link, and starves the pulls | A least pace of 4 MB/s | 22 s |
| Pulls are answered for 0.8 ms a turn, and a full loop's turns are long. They had 3.5% of its samples. | Slices that make up for being late | 0.4 and 13 s, but both runs changed leader and so escaped |
| The same, with all three nodes slowed | Without, and with | 24 and 20 s; p50 4.5 and 0.9 s. The second changed leader. |

Neither change was kept: the first did nothing, and the second was not shown to help. The one run of 6defae7 changed leader too, so we cannot say whether it
starves in the same way here. It did fall behind on separate machines.

## What to try next

Count why pushes become heads, and which pulls time out, before guessing again. A hole makes every later push of its conversation useless, so a full host should
probably stop pushing to a member that has asked for that conversation, and spend the time on the answer.
