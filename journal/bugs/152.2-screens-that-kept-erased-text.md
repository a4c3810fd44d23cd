# 152.2: A playback and the inbox went on showing erased text

**Found by** three testers, which are models. An open playback kept an erased password, also after the whole conversation was erased. So did the sidebar, for a crowded or a muted conversation. The hidden tab's part is in [151.13](151.13-hidden-tab-acted-on-old-text.md).

**Cause.** A playback loaded once, and watched nothing. An erasure was only `changed` news, which the page stops asking for when it thinks that it knows the entry. And the open conversation's entry followed insertions alone, so it kept a deleted message too.

**Fix.** A playback keeps its conversation open, and begins afresh when that has an erasure, a new document or other access. A mark is `personal` news, which is never kept back.
The open conversation's entry is loaded again after a leap, and after a deletion that it cannot work out itself. The browser's tab loses an erased conversation's title.

Asking for `firstVersion` at each piece of news lost: that falls back to 0 after the scrub, so a page that was away meanwhile would see no change.

**Tests.** The playback's in `after-erasure.test.ts`, `own-entry.test.ts` and `InboxNewsTest.anErasureIsToldAllTheSame` failed without the fix.
The browser tests of the entry pass without it, since something else loads the entry in a page's first seconds. The two `inbox_keeps_*` system cases are the testers' own.

**Cost.** Each watching page loads one entry for each erasure. A playback that is opened by its address also loads a snapshot, and shows its person as present.
