# Who changed a message

## The problem

Any editor can change any message, and a message carried only the name and time of its start. When Bob
deleted "NOT" from Alice's "Do NOT pay", the screen, the API and both exports showed "Do pay" under her
name. Only playback told the truth.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Read it from the items' stamps | They name who inserted an item. A delete keeps only its version, and a format nothing, so the example itself would be missed. |
| Have clients write an attribute | A dishonest client would leave it out. |
| Put it in `Content` | That changes the content hash of every stored version, and the vectors. |
| Index the history on demand | Needs no new saved form. But each read would first scan what came since the last, an earlier version would need a scan from the start, and the page would draw unmarked text until a second request came back. |
| Keep it in the server's document, outside `Content` | One set look-up and one store for each edit. It is right at every version, since earlier ones are replayed, and followers work it out themselves, so a host cannot lie about it. |

## The choice

A message keeps its editors and the time of its last change. A snapshot or leap carries them beside the
content. It leaves out messages that only their author touched, and only in their first minute: nearly
every typed message changes after its first keystroke, and the app shows times to the minute.

Inserting an inline reply's anchor does not count, or each reply would accuse its writer of an edit.
Deleting that anchor does count: a delete step does not say what it removed.

## Stored documents

Saved forms 1 to 3 lack the editors, and nothing in them can supply those. Loading them as "nobody
else" would have kept the defect for all old text. A saved document is only a cache of the history, so
an older one is ignored and the history is replayed once, which also deleted the readers of three
formats. At 1.3-2.1 µs a version, that should be about 2 s for a million versions, on a host's loop.
The pause itself has not been measured.
