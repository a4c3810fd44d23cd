# Redundancy against retries

The relay loses 1% of frames, and most keystrokes cross it twice. So over 1% of keystrokes meet a loss,
and the p99 is whatever a repair costs. The product sends live frames twice, and a third time, a third of
a round trip later, where both copies get lost together. `one-copy.patch` sends each once, and leaves
losses to the timeouts and gap repairs that both sides have.

[benchmarks/variants](../benchmarks/variants/README.md) has the commands, the machine and its noise.
Each cell lists three runs in order.

## Random loss

`random-loss`: four uneven domains, 10,097 actions in 35 s, 1% loss.

| | Redundancy | One copy |
|---|---|---|
| Delivered p50, ms | 77, 77, 77 | 80, 80, 85 |
| p99 | 104, 105, 108 | 196, 218, 232 |
| p99.9 | 110, 112, 121 | 296, 294, 308 |
| Relay MB | 22.3, 22.2, 22.5 | 11.5, 11.6, 11.6 |
| Server CPU, s | 34.6, 36.0, 38.1 | 39.5, 36.9, 44.2 |
| Relay CPU, s | 2.6, 2.8, 3.0 | 2.5, 2.3, 3.0 |

The second copy halves the p99, for 1.9 times the bytes: about 1.1 kB more for each action. It costs the
servers no CPU that we can see. A frame is sealed once, and its repeat is dropped before decryption.
The median gains 3 ms too, as the earlier of two jittered copies counts.

## Bursts: redundancy does not help

`bursty-loss`: the same load, but each link direction loses 2% of its time, 100 ms at a stretch.

| | Redundancy | One copy |
|---|---|---|
| Delivered p50, ms | 79, 79, 80 | 82, 81, 86 |
| p99 | 296, 253, 256 | 282, 254, 307 |
| p99.9 | 715, 368, 330 | 610, 454, 1,467 |
| Relay MB | 25.1, 28.5, 24.7 | 11.9, 11.7, 11.8 |
| Server CPU, s | 34.5, 37.8, 39.3 | 40.2, 36.2, 43.8 |
| Relay CPU, s | 2.8, 3.3, 3.2 | 2.6, 2.3, 2.8 |

The third copy was meant for this case, and the p99 shows no sign of it. One copy does as well on half
the bytes. We guessed that the third leaves too early, some 27 ms into a burst of 100, and tried a whole
round trip (`later-copy.patch`).

| Third copy after | A third of a round trip | A whole one |
|---|---|---|
| Delivered p99, ms | 255, 257, 273 | 255, 254, 246 |
| p99.9 | 338, 412, 509 | 335, 470, 333 |
| Relay MB | 23.5, 25.0, 26.2 | 25.9, 28.2, 25.7 |

The ranges meet, and bursts fall differently in each run, so that is no clear gain. The bytes suggest
why: three copies would be 35 MB, so most frames went only twice. A link asks for the third only after
it has seen such losses, and forgets them after 1,000 frames. We did not try three copies always.

## The choice

Redundancy stays: under random loss it is the difference between meeting 150 ms and missing it. Under
bursts of 100 ms it wastes its bytes, and the p99 is 250-300 ms either way.
