# Bug 27.1: messages after a paste were not marked as new

Found by the tester of the limits' fixes. After three pastes of 100,000 letters, the app did not mark the two short messages that followed as new. 0.2.0 did.

**Cause.** The app read one page of changes to find what was new, and [20.3](20.3-pages-of-changes.md) cut a page from 4 MiB to 256 KiB.

**Fix.** It reads on, up to 16 pages and the same 5,000 versions.

**Tests.** `web/test/unit/unread.test.ts`; `tests/system/clients/messages_after_a_paste_are_not_marked_new.mjs`.

**Cost.** Up to 16 calls on opening a conversation with much that is unread.
