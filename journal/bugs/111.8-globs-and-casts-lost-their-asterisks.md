# 111.8: globs with an ending, and casts, lost their asterisks

**Found by** the tester of the editor's fixes. Typed or posted by a hook, `rm *2024*.log` became `rm 2024.log`, and `char *p = (char*)x` became `char p = (char)x`.

**Cause.** The editor looked one key past a closing mark, and a full stop may follow emphasis. Neither it nor `SlackText` looked at brackets between the marks.

**Fix.** In both, marks are text if a round bracket between them has its pair outside. So are single asterisks around one word, if a file's ending or more of a path follows. The editor learns that at the second key, and then undoes the first and the rule.
A `markdown` post is unchanged: CommonMark's flanking rules make these emphasis. Slack's own guide gives no such rule (see 105.2), and Slack was not tried.

**Test.** clients/asterisks_of_globs_and_casts_are_eaten.mjs, six more kinds in `NothingDroppedTest` and two rows in typed-and-pasted.test.ts. The kinds and the rows were seen to fail first. `aStyleMayTouchPunctuation` and three more rows guard the other way.

**Cost.** `*yes*/no` and `*done*.Next` show their marks, and so does typed emphasis that leaves a bracket open. `*log*` alone, and `f(int *a, char*)`, still read as emphasis.
