# A crowd's signatures

## The problem

[Signing at once](signing-at-once.md) gives nearly every keystroke a signature of its own. The host checks each, and so does the leader of every domain that watches.
`hot.json` at four times its rate has 8,000 keystrokes a second. At 70 µs each, the checks alone would take over half of a core, and the host's one core was full.

## Options

| Option | Verdict |
|---|---|
| A domain gathers while its own loop is busy | [Tried before](checking-once.md#a-crowd-at-four-times-the-rate), and the host checked as many. The loops that are full are other domains'. |
| Always wait 10 ms after the last signature | Not built. At the usual rate a domain has a keystroke every 15 ms, so about half would wait for little gain. |
| The host asks for gathering | That exists, but begins only once it has a queue, and then throttles the typists. |
| **A hundred signatures a second, and eight at once, while keystrokes keep coming in one conversation** | Chosen. It needs no word from anyone, and a keystroke waits 10 ms at most. |

A keystroke of another conversation has the batch signed at once, so a large domain with many conversations at one host is not slowed. It is not spared either.

## What it gave

    jq '.warmup_s = 28 | .phases = [.phases[0]] | .phases[0].seconds = 12 | .clients[].rate *= 4' scenarios/hot.json >h.json
    ./lattice bench h.json --focus 0,3 --node-cores 1 --read-copies 0.01

That has all 300 editors on their 30 domains, of which the host and one follower are real, with one core a node. The builds took turns on an idle machine of 32 cores. The later one also has two changes to links, which this load does not reach.

| | d0068f74 | 2a5bd61b, which is 52c184fd before a rebase |
|---|---|---|
| `delivered`, p99 in ms | 193, 227, 214 | **151, 163, 139** |
| `saved`, p50 | 113, 132, 122 | 112, 113, 111 |
| `saved`, p99 | 211, 240, 226 | **153, 177, 148** |
| The host's leader: checks a second; cores | 5,800-6,600; 0.95-1.00 | 2,900; 0.75-0.79 |
| The follower's leader | 5,200-6,400; 0.65-0.70 | 2,860; 0.53-0.54 |
| Seconds for which the machine's cores waited for their host | 1, 10, 1 | 3, 3, 1 |

**The goal of 150 ms was met in one run of three.** Many `delivered` samples of a focused run cross the relay once, so `saved` is the stricter figure. The wait for the signature is 4 ms of the typical keystroke.

## What stands in the way

Two crossings are 98-100 ms of the slowest 1%. The rest is in six parts of 4-17 ms each: the host's packets, round, commit and feed, the follower's round, and clients that wait for an answer.
They are the queues of a loop that is three quarters full. A fifth of that core is still checks. Half as many signatures would free a tenth of it, and add 5 ms to the typical keystroke and 10 to the slowest, so we did not try it.
A host with spare cores checks on those, and was not timed. Nor were 30 real domains.
