# 25.1: A key in another tab moves the caret to before one's unsaved typing

**Found by** the tester of the clients' fixes. It came with the fix of 4.12.

**How it showed.** With the host paused, Bob typed " first" after "Start." in one tab, and then a word in a second tab. Back in the first, he typed " second" without a click, and the host saved "Start. second first".
If the unsaved typing was a new message, the next words began another message. No text was lost.

**Cause.** When a sibling takes the writer, `Conversation.dropWriter` starts again from the document without its unsaved text, as after a refusal, so the caret falls back to the last saved item.
The sibling's next copy brings the text back, but nothing brings the caret back.

**Fix.** The sharing of typing between tabs [was undone](4.12-takeovers-between-tabs.md).

**Test.** `tests/system/clients/another_tabs_key_moves_the_caret.mjs`. Without the sharing it cannot be set up.

**Cost.** A second tab again sees typing only once it is saved.
