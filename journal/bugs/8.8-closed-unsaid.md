# 8.8: The app hid that its conversation was closed

**Found by** the second clients tester. After `TOO_MANY` the page showed old text with no notice.

**Cause.** The words for that state showed only while there was no document.

**Fix.** A notice says so, and offers to open it again.

**Test.** standing.test.ts. **Cost.** None.
