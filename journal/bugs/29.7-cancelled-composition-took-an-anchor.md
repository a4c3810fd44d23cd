# 29.7: A cancelled composition deleted the inline reply's mark before it

**Found by** the tester of the apps, in Chromium. The reply no longer said which words it answered.

**Cause.** The mark was an empty element, and Chromium removes such an element together with the composed text beside it. The editor saved that as a deletion.

**Fix.** The mark holds an empty picture, which takes no room and is left out of what is copied. An empty `span` or `svg` inside did not help, and a character would have become part of the page's text.

**Test.** "a cancelled composition keeps" in `compositions.test.ts`, and `7bc1dc8d:finds/clients/cancelled_composition_deletes_an_anchor.mjs`. **Cost.** None.
