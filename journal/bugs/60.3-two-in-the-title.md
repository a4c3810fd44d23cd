# 60.3: Two people typing in the title garbled it

**How it showed.** With 40 ms of delay, the saved title had some letters of each person.

**Cause.** Each key saves the whole title, and the later stands. Since [4.8](4.8-title-wiped.md) a field also took in every title that arrived. One that had crossed a key lacked that key, and the person typed on in it.

**Options.** None but the last was built.

| Option | Why not |
|---|---|
| Merge by comparing the two texts | A change does not say which title its writer had seen. A letter that is missing may have crossed, or have been deleted on purpose. |
| Send the base version with each title, and merge letters | A second merging algorithm, whose result a page must save by itself. That is the kind of edit behind [22.1](22.1-a-move-undoes-a-deletion.md). Programs and older pages would not send the base. |
| Take in only titles that add to one's own | Until the first crossing each takes in part of the other's word, and that part stays. |
| Keep the field of whoever is typing their own | Chosen. |

**Fix.** If another title comes within 3 s of a key, the field takes in nothing more until it is left. So every saved title is what one person had before them. Whoever's title does not stand sees both, and can choose. A title that comes later is shown at once, and is told of unless it contains one's own. The merging of compositions is gone.

**Tests.** The title's tests in `beside-others.test.ts`. The first now lets 3 s pass before the other's second change.

**Cost.** Two additions made at once are not both kept, even where they would not have crossed. Someone who starts while the other is in mid-word starts from that half word. A page that has left the conversation tells nothing.
