# What the fixes of 0.5.0 cost a keystroke

Each scenario ran three times on 7a44f7d6 and on the later commit, in turn, on one otherwise idle machine with 32 cores. The options are those of [the method](figures-of-earlier-releases.md#040). No run broke a promise.

| Scenario | Commit | p99, ms | Actions for a second of processor |
|---|---|---|---|
| `everyday` | 7a44f7d6 | 111.2, 110.9, 111.3 | 254.8, 258.7, 256.8 |
| | 78d40897 | 111.5, 111.4, 111.5 | 238.5, 242.1, 247.2 |
| `hot`, first phase cut to 25 s | 7a44f7d6 | 154.2, 133.0, 139.1 | 103.5, 108.3, 107.6 |
| | dcf58f02 | 137.0, 146.2, 134.4 | 107.1, 103.7, 107.7 |
| `everyday`, a later pair | 7a44f7d6 | 140.7, 111.4, 134.8 | 220.3, 255.6, 259.8 |
| | 661c9cc8 | 123.8, 112.0, 111.4 | 236.1, 237.0, 245.0 |
| `hot`, a later pair | 7a44f7d6 | 186.7, 157.8, 144.0 | 113.3, 106.4, 104.4 |
| | ba3e85c8 | 148.9, 140.1, 145.8 | 104.1, 105.6, 103.8 |
| `everyday`, the last pair | 7a44f7d6 | 112.2, 110.6, 110.9 | 237.9, 266.2, 255.9 |
| | 6fa0d3a6 | 111.1, 111.2, 111.5 | 244.3, 243.9, 241.8 |

In the first pair the everyday load waits 0.3 ms longer, and takes 6% more processor time. Every later run was worse than every earlier one. We did not look for which fix costs that.
The later pairs had to wait for the machine's processors, and their p99 shows no difference beyond that noise. By their medians, `everyday` takes 8% more processor time and `hot` 2%.
In the last pair, which stores a place for every held delta, `everyday` waits 0.3 ms longer and takes 5% more processor time. Its runs are cut to 20 s.
