# 92.3: More words and addresses that hooks and Markdown dropped

**Found by** the tester of the web app, a model, in trying the fixes of 83.1 to 83.4.

| What went | Fix |
|---|---|
| The stars of `/var/log/*/app/*`, and of an `ftp://` address | A path's wildcard opens no style, nor does a mark in an address of any scheme. A fallback has no styles, nor has a part that `mrkdwn_in` leaves out. |
| A mark near the end of an address in a styled sentence | It closes the style only if no later mark does. |
| The address of a link whose label has a line break or `<` | The break becomes a space. Otherwise the address ends at the bar. |
| Numbers, chosen values, captions and states in blocks; a field's `name` | The list of keys that are shown became a list of those that are not. |
| The first of two equal JSON keys | The post gets 400. |
| Words after an opening fence, and a line such as `[ERROR]: timeout`, which is an unused definition | They stay as text. |
| The address of a link that no reader is shown, such as `ssh://` or a footnote of one word | It follows the label in brackets. |

**Tests.** The last four of `OtherFormatsTest`, and the tester's two scripts among the system tests. Slack itself was not tried.

**Cost.** A setting of an unknown block may show as a line of text. A link's title is still dropped, as the manual says.
