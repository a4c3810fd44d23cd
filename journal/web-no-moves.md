# A page never moves words

## The problem

Release 0.3.0 put some merges right afterwards. Where added words landed before a replacement, their page deleted them and inserted a copy behind it ([13.5](bugs/13.5-correction-after-added-words.md)).
A copy is new items, which a crossing edit does not name. So each round of testing found another way for deleted words to come back or stand twice, and each fix was one more repair:
[22.1](bugs/22.1-a-move-undoes-a-deletion.md), [40.5](bugs/40.5-copies-of-a-closed-page.md), [47.1](bugs/47.1-deletion-across-two-moves.md). None could help once the deleter was a program, or a page had closed.

The merge rule cannot change, since a follower of 0.3.0 repeats it. So the question for each repair was whether the first edit can be placed so that none is needed.

## One item has two gaps

An insert lands directly after the item that its writer saw on its left, and the later delta goes left. An edit that must stay with one item X can therefore go in two places.

| Edit | After the item before X | After X |
|---|---|---|
| Text typed over the one character X | If it is ordered later, it cuts into a word that is being typed before X. | If words added after X are ordered later, they stand before it. |
| Enter at the start of a plain line, whose marker is X | If it is ordered later, it cuts into typing at the end of the line above ([13.3](bugs/13.3-enter-splits-the-line-above.md)). | A style that crosses it lands on the blank line. |

The writer cannot know the order. The right column stays: only an addition's first key can cross, and no word is split.

These ways to get a third gap were thought through, and not built.

| Way | Why not |
|---|---|
| Replace the neighbour too, so that there is an inside | The neighbour becomes a copy, which is the fault itself. |
| Type a deleted spare item beside each character or marker | It doubles the items, and stored text and programs' text have none. |
| An attribute that tells readers to show two runs swapped | The API's `text` and older pages would show the other order. |

## An undo cannot wait

Undoing a deletion inserts a copy too. It is surplus if someone else's deletion was ordered first, but its delta is fixed before its writer can know, a host applies every insert, and the other's delta cannot name items that did not exist.

| Way | Why not |
|---|---|
| Restore only once the deletion is saved | Undo would not work offline or while a host is away, which is far more common than two people deleting the same words. |
| Withdraw a deletion that was never sent | It does nothing for one that is sent or held. |
| Have the host refuse the second copy, by adding a message whose id both derive | A refusal takes all that writer's later typing with it. |
| Let the first deleter's page remove the copy too | One more repair, which deletes someone else's words, and that page may have closed as well. |
| Show the copy at once, but send it only when the deletion is saved | Later typing counts the copy's items, and must wait behind it. During an outage no server would hold that typing, so a lost device would lose it. |

A second model went through these again, built none, and agrees. Only the first deleter's page can close part of the gap, and it can do worse than the fault.
If it has slept while someone deleted one of the two copies by hand, it wakes and deletes the other.

## The choice

| Repair | Now | Why |
|---|---|---|
| Moving added words | Gone, with all that answered a move | It inserted. Without it nothing comes back or doubles, and two people's words can stand in the other order. |
| Joining a word that was typed over, when undo restores it | Right by itself | [50.2](bugs/50.2-words-inside-an-undone-replacement.md) |
| Giving a style to the line that holds its text | Stays | It only formats. Without it a tick that crosses a new item lands on the wrong item every time. |
| Deleting a surplus copy | Stays | It only deletes. Without it the words double every time. |

The first plan was to drop the last two as well, with the 300 lines by which a later page does them for a closed one. That would have made both faults common in order to make them uniform.
The line drawn instead is that **a page's own edits never insert words**. A format or a deletion does no more harm when it is repeated, crosses another, or is cut short by a closing page.

**Cost.** " days" added to "Due in 5" offline, while someone types "7" over the "5", now reads "Due in  days7" until a person corrects it. A page of 0.3.0 still moves words, and a deletion that is saved just after its move no longer follows the copy.
A move that such a page left unsent is sent as it was stored, and taken back if it is surplus. The design that lost is release 0.3.0's `mending.ts`.
