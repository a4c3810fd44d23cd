# When to check followed history

A follower must check signatures and repeat the host's rebases before it shows an entry. Most followed
conversations are open on none of its nodes. The product checks only the hash chain and the keys on
arrival. The rest waits for the first read, or until 2,048 versions have piled up.

With `check-on-arrival.patch` the leader verifies each segment's signatures before it logs it, and all
three nodes repeat its rebases at once.

[benchmarks/variants](../benchmarks/variants/README.md) has the commands, the machine and its noise.
Each cell lists three runs in order.

## The figures

One domain types, and two follow, each of three nodes. Then three waves of 12 people open conversations
on the followers. Time to open includes connecting and signing in. CPU is that of all nine nodes.

| `unread-history`: 600 actions/s, 100 conversations | On first read | On arrival |
|---|---|---|
| Server CPU in 20 s | 29.6, 32.0, 33.6 | 36.8, 33.3, 36.3 |
| Delivered p99, ms | 61, 61, 67 | 65, 62, 84 |
| Open, median of wave 1, ms | 57, 55, 63 | 50, 49, 52 |
| Wave 2 | 81, 103, 97 | 63, 43, 87 |
| Wave 3 | 67, 78, 90 | 36, 25, 37 |
| The slowest open | 139, 131, 193 | 91, 58, 92 |

| `unread-heavy`: 3,000 actions/s, 1,000 conversations | On first read | On arrival |
|---|---|---|
| Server CPU in 18 s | 58.0, 54.2, 49.7 | 58.4, 53.5, 56.7 |
| Delivered p99, ms | 87, 65, 64 | 65, 63, 66 |
| Open, median of wave 1, ms | 36, 31, 46 | 29, 26, 27 |
| Wave 2 | 42, 39, 41 | 22, 22, 35 |
| Wave 3 | 29, 37, 39 | 27, 21, 19 |
| The slowest open | 153, 108, 80 | 38, 30, 44 |

## What they say

**In these scenarios checking on arrival is the better side.** The slowest open takes 25-65% of the
time in each pair of runs. Median CPU rises by 13% in the first scenario, and by 4% in the quietest pair
of its runs. We ran the second to widen that gap, and it shrank to 5%, inside the spread of the runs.
A rebase takes a few microseconds, and the busier a host is, the more entries share one signature.

The scenarios are that side's best case, in three ways that we did not measure:

- There is one host, and only its own users type. With many quiet hosts, nearly each keystroke brings
  a signature of its own, and a remote author's brings two. A stored block needs only its last head's,
  and one for each remote writer.
- Nothing is backfilled. Checking on arrival would rebuild every document during a catch-up.
- All documents fit in the cache. Otherwise a keystroke that nobody reads would load one, on every node.

## The choice

Checking on first read stays, on those grounds and not on these figures. Its price here was
up to 60 ms on a median open, and no open above 200 ms. Its saving at a hundred hosts is still an argument.
Running `scenarios/federation.json` and `scenarios/backfill-small.json` with the patch would settle it.
