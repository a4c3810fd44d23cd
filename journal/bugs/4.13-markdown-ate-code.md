# 4.13: Markdown rules ate typed code

**Found by** the editor tester: `handlers[name](event)`, `_private_var`, `count(*)`, and products in Cyrillic.

**Cause.** The link rule ignored open backticks and took any word for a host, `_` fired before the next key was known, and `\w` is ASCII. Taking a rule back relied on positions, which anyone's edit cleared.

**Fix.** The rules share one test for code, and know letters of any script. A key is typed first and the rule is an undo step of its own, so Backspace, Ctrl+Z and a letter after `_x_` take it back by items. A long paragraph's early wrap starts no line rule.

**Test.** typed-and-pasted.test.ts, and "Backspace takes a Markdown rule back" in beside-others.test.ts. **Cost.** A rule's last key is sent and then deleted: one more delta.
