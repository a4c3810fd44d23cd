# 140.9: Pasting 3,000 addresses gave 1,000 notices and a wrong count

**Found by** a tester of the web app, a model. The page said 2,842 people, and the server had 2,001.

**Causes.** The count includes invitations that await their answer, and the refusals came at three a second. Each invitation is a writer of its own. One that is over the limit needs a look through its author's conversations, only one look ran at a time, and all the others failed and waited for their next try. Then each refusal had a notice.

My first guess was that the page was slow. It answered in 5 ms throughout.

**Fix.** All that wait share the look that is under way (`Strangers`). The page joins a conversation's refusals that have no text, and whose reasons differ only in an address, into one notice with one button.

**Test.** "A paste of more strangers than one may invite" in `people.test.ts`. Before, it showed 168 notices and 2,833 people after a minute.

**Cost.** While invitations await their answer, as when offline, the count still includes them.
