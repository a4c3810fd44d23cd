# 83.16: Smaller faults of the screens

**Found by** the testers of the screens. The last three rows are the page's part of 81.11, 81.12 and 83.12.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a zip, files' names ran together, one in code had no link, and a reply to one quoted nothing. | Exports took files for text. | A space parts them, links follow a block of code, and quotes name them, in the page too. | `TranscriptTest`, `files` |
| Archiving offline closed the conversation, which could not be opened again. | It closed before the server had answered. | It closes afterwards. | `mentions` |
| On a phone, the focus fell to the page's body. | Its element went. | It moves to the same row, or the next. | `mentions` |
| A filtered search said only "Nothing matches". | | It names the filter. | `mentions` |
| A new name never reached other tabs. | It was read only on connecting. | It is also read at each focus, in its dialog, and every two minutes. | `people` |
| A reader got a hook that could never post. | Nothing checked the role. | The dialog does. The API still issues one, which works once the account is an editor. | `tokens` |
| Leaving to an owner with no account ended as unsaved text. | The page counted absent owners, and the host does not. | Neither does the page. | `refusals` |
| "Private: alice and bob" did not say which Bob. | Names were told apart only within the reply. | The parent's people count too. | `people` |
| `alice@` was sent to "’s own server", and a new password ended hooks unannounced. | | It signs in, and the dialog says so. | `people` |
| Someone who was removed from the parent added an outsider to a private reply. | A parent that was not found made it an ordinary conversation. | They can add nobody. | `invitations` |
| Blocking `bob` said "Blocked", and blocked nobody. | It is a valid domain. | A domain needs a dot, unless the inbox lists someone of it. Other mistakes are named too. | `blocks` |
| A first visit opened at "@everyone", and cleared an earlier "@bob" unseen. | The server gives only the last mention. | The page also finds the last by name, goes there, and marks nothing read before it is seen. | `mentions` |

**Cost.** A visible tab makes one more small call every two minutes.
