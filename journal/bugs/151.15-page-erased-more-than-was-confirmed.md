# 151.4 and 151.15, in the page: it erased more than was confirmed

**Found by** a tester in the browser, a model. The dialog said "1 message" and erased three. One arrow key in the list of periods had the conversation erased after 7 days.

**Cause.** The dialog sent its conditions, and not what it had counted. A closed list changes at each arrow key, and the page saved each change.

**Fix.** The dialog sends the version of its count. If messages were left because someone typed there, it says so, counts again, and asks again.
It sends none for a single message, or whoever kept typing there could stop its erasure. A period is saved only by a button that names it.
Opening the list at the first key, as the roles do, lost: one slip of the pointer would still save.

**Tests.** In `erasure.test.ts`, "erases no more than it has counted" and "says how long a conversation is kept". Both failed before.

**Cost.** One more click. At a host on 0.6.0 the dialog still erases all that meets its conditions.
