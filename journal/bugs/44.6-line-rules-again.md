# 44.6: Line rules fired again in a line that had a style

**Found by** the clients tester.

**How it showed.** `* * * * * backup.sh` became the bullet "backup.sh". `> 5 replicas` in a checklist became a quote, without its box.

**Cause.** A line rule asked only whether its mark began the line.

**Fix.** A styled line takes one mark, which repeats its style or changes the kind of list or the level of a heading. Only a box or a fence can follow that.
Allowing rules only in plain lines would have broken lists typed in Markdown, where each item has its mark although Enter has continued the list.

**Test.** "a line takes one Markdown mark" in `typed-and-pasted.test.ts`, and `7bc1dc8d:finds/clients/line_rules_fire_again_in_a_list.mjs`.

**Cost.** `# ` in a list item no longer makes a heading. Enter leaves the list first.
