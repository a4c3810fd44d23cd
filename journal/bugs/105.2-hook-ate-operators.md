# A hook ate operators and wildcards, and its links took in what followed them

**Found by** the web tester, a model. `count(*), sum(*)` lost its stars, `=~` its tilde, and `>= 90%` its sign. An address in JSON led to the rest of the object.

**Cause.** Any mark that touched no letter could open a style, any `>` began a quotation, and a bare address ran to the next blank.

**Fix.** `SlackText.OPERATORS` judges each pair of marks by what stands on both sides of both. `BareAddress` ends an address at a bracket or quotation mark that has no pair in it, and at the next address of a list.
Slack's "Formatting message text" does not say where a mark counts. It shows `>This is quoted` with no blank, so a blank cannot be required: only `>=` and `>` before an amount stay text.
A pair that reads as a style too, as in `find -name "*log*"`, is still a style.

**Test.** `NothingDroppedTest` mixes 39 kinds of query, pattern and quoted address in 20,000 seeded posts. `OtherFormatsTest.aStyleMayTouchPunctuation` guards the other way. `hook_eats_operators_and_wildcards.mjs`. Slack itself was not tried.

**Cost.** A few styles that were meant, such as `env=*prod*` and `*/var/log/*`, show their marks. So does a quotation that begins with an amount and no blank.
