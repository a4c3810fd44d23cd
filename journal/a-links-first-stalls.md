# A link's first stalls

## The problem

`keystrokes_wait_on_a_link_that_stalls` had failed once on a busy machine, and we suspected [the window for full links](a-full-link.md#a-window-by-delay-chosen). It failed again in one run of three, with waits of up to 13 s.
The window bounds only live packets. In that run the pace stood at 330-510 kB/s for its first ten seconds, where the others had 1,500 at once.

[The rule against stalls](bugs/6.4-the-pace-amid-stalls.md) asks for more evidence of a queue only once it has seen a delay fall by itself. So a pace could be cut by the first stalls that it met, and then grew cautiously.

## The change

A link of which nothing has been reported for 10 s now counts as one that may stall. In a model of the pacer alone, with that test's stalls and 900 kB/s to send, for 400 seeds:

| | Cut in the first second | The longest wait: p90, p99 | Over the test's 3 s |
|---|---|---|---|
| Before | 64 | 4.7, 7.4 s | 54 |
| Before, with growth not limited for each report | 64 | 4.6, 7.8 s | 55 |
| **After** | 1 | 0.6, 1.7 s | 0 |

We had expected it to cost a thin link's first paste. In the model the longest queue at 1, 2 and 10 Mbit/s was the same to the millisecond, since a real queue soon rises three times in a row.
`PacerTest.theFirstStallsAfterALullAreSeldomTakenForAQueue` fails on the old rule. The system test then passed three times of three on a busy machine.

## Two tests that had been loosened

- **`SplitBundlesTest`** had come to accept 39 or 40 bundled entries. The conversation that changed last before an outage may be wanted, to compare its hash. That is now a further one, and the count is exactly 40 again.
- **`FullLinkTest`** at 4 Mbit/s had its bound raised from 700 to 1,500 ms. We suspected lost frames, but without loss it is the same. Joined keystrokes only just fit that link, so a reader gets about four frames a second, and a look falls anywhere between two.
  From the eighth second on, 49 looks of seven runs were 226-926 ms, and three were over 700. So that bound would fail after about one change of timing in five. **It was not restored.** The mean of the four looks must now be under 550 ms, on every link.
