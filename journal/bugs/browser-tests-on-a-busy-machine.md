# Browser tests that depended on the machine's speed

**Found by** a run of CI on a busy machine, in which a browser test failed. Its name was not kept. The suite then passed on 22 contended cores, so load alone was a poor way to find it.

**What showed it** was the nodes' logs. On four contended cores, five of nine domains declared a node [slow](../slow-nodes.md) within ten minutes, and a slow node sends its clients to another.
Stopping one node for 100-350 ms at a time, with 100 ms between, does the same at will.

| Test | Fault | Now |
|---|---|---|
| "the page sends what the record says" | It counted calls in real time. With a slow node it failed in four of nine steps, for a second `hello` and all that follows one. A late answer also moves a call into the next step. | `Traffic` drives the page's clock, which stands while the page awaits an answer. Frames lose their promises and advice to move. The ranges are the same, and it passes beside that slow node. |
| Two more in that file | They shared an inbox with earlier tests, and one relied on the order in which two conversations crossed the relay. | Each has an account of its own, and waits for the first. |
| Five of the title, and one of undo | They froze `Date`, but the page had moved to `performance.now`. So a stall of 1.5 or 3 s counted as a pause in typing. | `Person.holdClock` |
| "a composition is undone whole" | It moved `Date` on, and so no longer tested anything. | The same |

The product was right in each.
