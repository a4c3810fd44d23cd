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

**Fix.** For 3 s after a key, and until another's title has stood for 1 s, a field with the caret takes in nothing, so every saved title is what one person had before them. A title that does not contain one's own is told of, with both to choose from. If it came amid typing, the field stays as it is until the person types on, chooses or leaves. The merging of compositions is gone.

**Wrong guess.** At first any title that came within those 3 s counted as a conflict. Someone who only added to a title just typed then had the addition overwritten by the first person's next key, however much later.
The tests then passed, but two real pages typing at once saved "SOutage on Monday morning". One's first key was a blank, which is not saved and did not count as typing, so that field took in the other's first letter. Hence the second of rest.

**Tests.** The title's tests in `beside-others.test.ts`. The first now waits until the field shows the other's change.

**Cost.** Two additions made at once are not both kept, even where they would not have crossed. Someone who enters the field while the other is in mid-word starts from that half word. A page that has left the conversation tells nothing.
