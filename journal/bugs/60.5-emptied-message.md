# 60.5: Leaving an emptied new message deleted it

**Cause.** A page deleted a message that was begun in it as soon as the caret left it empty. A deletion is for good, so undo had nowhere to put the words, and whoever was in the message typed on in a deleted one.

| Option | Why not, or why |
|---|---|
| Never delete | Each false start leaves a blank message for good. |
| Hide empty messages | The API, the inbox and older pages would disagree with the screen, and emptying someone's message would leave no trace. |
| Let undo post it again | It loses its place, its link and its replies. |
| Delete it when the visit ends | Chosen. Undo ends then anyway. |

**Fix.** The page deletes it on leaving the conversation or closing, unless someone else has changed it or has a cursor in it. Ctrl+Z outside any message goes back into the one that was just emptied.

**Test.** `undoing.test.ts`. Two older tests now leave the conversation before they expect the deletion.

**Cost.** Everyone sees the blank message until then, and it stays after a crash or a refusal. Someone whose cursor this page has not heard of can still find it deleted, and keeps their words.
