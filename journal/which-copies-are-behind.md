# Which copies are behind

## The problem

Only the leader knows that a copy is behind, and any node answers reads. The leader sent its siblings a list four times a second, cut
short at 512 copies, or 1,024 with the open ones. A backfill has tens of thousands, so the first read of most said `live`.

## Options

These were compared by reasoning.

| Option | Why not |
|---|---|
| Send the whole list | At 65,536 copies of one host it is megabytes, and it changes all the time. |
| Send its changes | Notes may be lost, so it needs numbering and repair, for copies that mostly nobody reads. |
| Log each target | A second log write for every copy of a backfill. |
| Call all of a host's copies behind | Most are not, and the reader gets no target. |
| Keep the list, and ask the leader when it is cut short | Two mechanisms, of which the second does the whole job. |
| **The leader names the hosts, and a node asks about what is read** | |

While no host is named, a read pays nothing. Otherwise it waits for one round trip to the leader, with one question for a whole page of
an inbox. Open conversations are asked about twice a second. `BehindCopiesTest` has 3,000 copies behind at once.

A copy also had a second's grace, so that history on its way raises no notice. A copy that the host has listed gets none now: what it
lacks is as old as the outage.

## What is left

A node hears of a host up to a quarter of a second after its leader does. A copy that the host has not listed yet is not known to be behind.
