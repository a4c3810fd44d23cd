# 4.21: Leaving from another tab overtook held text

**Found by** the outages tester. With the host down, a message was held and then its author left from a second tab. Half a word was published, and the rest refused.

**Cause.** `Submitter` sends each writer's run by itself, in turns.

**Fix.** A delta that removes its own author waits until the outbox has nothing else of that author's in the conversation, but for other departures. It is read from the outbox, so it holds after a restart.

**Tests.** `DepartureOrderTest`.

**Cost.** A departure takes one more round trip in that case, and waits while another of its author's devices keeps typing. Each delta's operations are looked through once more.
