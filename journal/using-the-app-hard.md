# Using the app and the APIs with awkward input

We drove `./lattice up` by the docs with small, large and bad input: about 130 API calls, 30 commands, and Chromium.

## Typing that was lost

Someone deleted the message that another was typing in. Its row went, the focus fell to the page, and the next keys were
taken for shortcuts. Typing " two because more", Enter, "next" started a conversation called "ause more".

- *Move the caret to a new message*, as after a refusal. Someone whose caret only rests there would be scrolled away.
- *Keep the row while it is in use* (chosen). The model already lets typing outlive a deletion, and a composition survives.

Losing the right to edit did the same. There the keys cannot be kept, but typing that runs on is no longer a shortcut.

## Wrong answers

| Input | What happened |
|---|---|
| `events?version=3`, `changes?version=3`, `accounts?keep-tokens=1` | The parameter was ignored. The user API had one list of names for all calls, and the admin API none. |
| `"bold": false` | It was stored as "false", which an export showed bold and the app plain. |
| Playback on a device with a slow clock | It stopped after 5,000 versions, because it compared the host's times with its own. The server now says whether there is more. |
| A key in a line that ends in CR LF | ProseMirror read the CR back as a space, so the edit ran from the key to the line's end. |
| Pasted `<header>`, `display: block`, `break-spaces` | Lines ran together. A table with a paragraph in each cell fell apart. |

We suspected a leading U+FEFF, which a `TextDecoder` drops by default; the protobuf library keeps it.

## Large input

Seconds from the key to the next frame, one run each, on four shared cores at a load average of 10 to 35.

| In a message of 10,000 lines (750 kB) | Before | After | Cause |
|---|---|---|---|
| Make all bold | 9.4 | 3.1 | A step for each line, each passing over all lines |
| Make all a list | 29 | 4.2 | The same, three times |
| Delete all | 3.3 | 0.8 | Each item's position was counted from the start |
| Undo that | 5.7 | 3.1 | The same |
| Ten keys in 200,000 characters without a space | 1.7 | 0.2 | Segments ended only at spaces |

## Left as it is

- A write over 256 KiB answers 400 and not 413. Programs may rely on that, so the docs now say it.
- Of twelve creations of one name at once, by one account with different keys, eight were saved, in one conversation. That was [fixed later](two-creations-of-one-name.md).
- A position of 1.9 is read as 1. Refusing fractions would also refuse `3.0`.
