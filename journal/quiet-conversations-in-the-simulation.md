# Conversations that nobody touches again

## Problem

Over 100,000 seeds had missed a follower that forgot a version after a deposed leader's answer. With that bug
planted in protocol 2, the story that had been written for it passed too, in all five of its seeds.

## Why

- A seed had at most six conversations, all typed in until its end. The next keystroke shows the hole, and the
  follower fetches it. Only a conversation's *last* version can be lost for good.
- In protocol 2 a position counts only once every earlier packet is in. So losing the frame of a paste holds the
  position back, and the next leader lists the paste again. The harm needs a *listing* that names the paste first.
- A leader that has slept for long steps down as it wakes, before the handshake's round trips are over.

## Options

First failing seed of each planted bug. Other changes lay between the columns, which reshuffles the seeds.

| Bug | Deposed leaders, and lost large frames | Also quiet conversations |
|---|---:|---:|
| A deposed leader answers wants | 38, as a wrongly stopped conversation | 7, as a lost version |
| The position is stored before its history | 527 | 3 |
| The position passes a lost packet | none in 1,000 | 3 |
| The position passes gathered changes | 197 | 1 |

The second column also has leaders change while a paste's frames are lost; the two were not measured apart.
More conversations for everyone to type in was not tried, since typing is what hides the loss.

## Wrong guesses

- That the missing faults were the gap. They found the one bug, and by another symptom. The workload was the gap.
- That a longer sleep makes a staler leader. After 24 s it stepped down within 125 ms, and the story passed with
  the bug in. After about a second it leads for long enough, and the story fails in five seeds of five.

## Limits that no seed reaches

A feed overflows at 16,384 conversations, and a follower at 65,536 fetches. 2,400 seeds passed on a scratch build
with those, the page sizes, the open wants and the credit cut to a handful. Reading found what they missed: a host's
allowance to list grew only when an answer or a position arrived, so fetches that ended otherwise could stall it.
