# 16.2: A refusal took the focus, and the rest of a search was saved in a message

**Found by** the apps tester, typing in the search box and the title while a mistyped invitation was refused.

**Cause.** Whenever the document was replaced, the page focused the last message used, without asking where the focus was.

**Fix.** It does so only if one of the old editors had the focus. A restore, being added again and an empty conversation follow the same rule.

**Test.** `refusals.test.ts`: "leaves the focus". **Cost.** None.
