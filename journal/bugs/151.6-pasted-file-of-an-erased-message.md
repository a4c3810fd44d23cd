# 151.6, in the page: a file that was cut from an erased message was saved without its bytes

**Found by** a tester of the web app, a model. It cut a picture, erased the message, and pasted. Its own page showed the picture from its cache, and everyone else got 404.

**Cause.** A paste trusted any file that came from the same conversation.

**Fix.** A copied file also names its message. If that has been erased since, and no present text has the file, the paste leaves it out and says so. That needs no memory in the page, so it holds after a reload and in another tab.
Uploading it again from the cache lost: only pictures are there, and an erasure should not be undone by a paste.

**Test.** "A file that was cut from a message" in `after-erasure.test.ts`. It failed before.

**Cost.** None. It misses a second erasure of one message, and a file that is pasted before the page has heard of the erasure.
