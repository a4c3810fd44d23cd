# A hook answered `ok`, and dropped rich text's emoji, people and dates

**Found by** the tester who worked from public reports on similar systems, a model. `Backup: :x:` was saved as `Backup: `.

**Cause.** Of each element only `text` was read. Styles and lists' numbers went too.

**Fix.** `SlackRichText` covers the ten kinds of element in the type definitions of Slack's own SDK. Each reads as the same thing in markup does.
The same mistake had dropped buttons with no address, pictures' titles, videos' and options' addresses, a date's link, and `blocks` or `attachments` that came as a string.
A block of another kind is now searched throughout for words and addresses, and a list of the wrong shape is refused. A field's decimal number keeps its digits.

**Test.** `OtherFormatsTest.richTextKeepsEveryKindOfElement`, and 2,000 seeded payloads in `NothingDroppedTest`. Slack itself was not tried.

**Cost.** A post that this fix, or those of 83.2 to 83.4, reads differently is another delta. So its repeat under the same key, across the upgrade, should get `key_reused`. That was not run.
