# 22.1: A page's move of added words undoes a deletion that crosses it

**Fixed in 0.4.0** at its root: [a page never moves words](../web-no-moves.md). The repair below went with the move, and so did its tests. "no page moves words" and the two tests after it, in `crossings.test.ts`, took their place.

**Found by** the tester of the editor's fixes, a model that did not write the code. It came with [13.5's fix](13.5-correction-after-added-words.md).

**How it showed.** Alice added " days" after "5" while offline, and Bob replaced "5" with "ten". Bob saw " days" in the wrong place and deleted it, while Alice's page moved it. The saved text had " days" again.
It was seen once in a browser, and then repeated without one.

**Cause.** A move is a deletion and a new insertion, and Bob's deletion names the old items.

**Fix.** A move announces its copy, as undo does, with `restored` set to `moved`. Whoever is ordered later finds that its own delete was a repeat, and takes the copy away: the mover if the deletion came first, and otherwise the deleter, whose undo then brings the copy back. A deletion that was undone meanwhile takes nothing. Two tabs that both moved the same words had doubled them, and now leave them once.

The first idea was that the mover always deletes its copy. That loses text when the move is ordered first. The deleter's undo restores nothing, since its delete was a repeat, and one that it has already made is taken back. Two movers would each delete their own copy. And a client may delete a range that merely spans the old items.

**Left.** So if the move is first, and the deleter is a program, a page of 0.2.0, or a page that closes before it hears of the move, the words stay. No typing is lost by that. `open-bugs.test.ts` shows it.

**Test.** `crossings.test.ts`: "a deletion crosses a move", "two tabs", and the seeded "over slow links"; `tests/system/clients/move_undoes_a_crossing_deletion.mjs`. **Cost.** One more operation for each move.
