# 151.14: After a reload, a file that its message already had was dropped

**Found by** a tester in the browser, a model. It had been recorded as a cost of [140.2](140.2-files-lost-with-their-tab.md). Two testers also saw files land under the wrong captions (156.3).

**Cause.** A page that takes over a file must know whether the last one had added it already. It went by digest and name, which a second copy shares.
It finds the place by the 24 letters before it, and an earlier file had just been put among those.

**Fix.** Each upload has a random name, which its item carries as `upload`. The search for the letters passes over such items, and a label lists the uploads that were ahead of it. The page's own table of arrived files is gone.
Counting the twins before each insert lost: it needs a write to the disk first, and is wrong once anyone deletes one.

**Tests.** In `left-files.test.ts`, "is added again after a reload" and "files stay with their captions" failed before. "Is not added twice" guards the other side.

**Cost.** 18 more bytes of attributes for each file. If a page of 0.6.0 went in the moment between adding a file and dropping its copy, the next page adds it again.
