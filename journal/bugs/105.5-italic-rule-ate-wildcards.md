# 105.5: the italic rule ate wildcards and pointers

**Found by** the web tester: `int *a,*b;`, `f(*args,**kw)`, `.*foo.*` and `logs-*-prod-*` lost their asterisks.

**Cause.** The fix for 4.13 listed the signs after which `*` cannot open, and took only `_` back when the word went on.

**Fix.** The list now says where `*` can open: at the start of a word, also behind a bracket. The text cannot begin or end with a sign such as `-` or `=`. A letter straight after takes the rule back, except in scripts without spaces. So does one after `**a,**`. A word such as `*foo*` that stands alone is still emphasis.

**Test.** "Markdown rules leave typed code alone" in typed-and-pasted.test.ts, and clients/italic_rule_eats_wildcards.mjs.

**Cost.** `*un*done`, and `"*word*"` in straight quotes, stay as typed, since patterns are written so too.
