# Hiding the past from those who are added

## The problem

A model that tried 0.5.0 as an adopter deleted a password and a health file, and then added a reader on another domain. That reader saw both in playback, and downloaded the file.
The docs said so, but a leak by default is a bug. It needs no erasure: a document keeps no deleted text, so it is enough to withhold earlier versions.

Three things had to be decided: which conversations are new, whose word changes that, and where a server learns when someone came. No keystroke may pay, and 0.5.0 must go on following.

## Which conversations are new

| Option | Why not, or why |
|---|---|
| The host writes a second version as `_server` | 0.5.0 refuses any attribute by a server. In the creator's name it shifts every version by one, and is a delta that no client sent. |
| A bit in the first entry's key time | It would cover every client, but hides a meaning in a clock. |
| Whatever first reaches a server under format 6 | An old conversation changes its behaviour at each new member. |
| Only: created after this server's upgrade | A partner that is founded or upgraded later shows everything, for good. |
| Only: a mark in the first delta | Clients with their own socket code, and 0.5.0's app, leak by default. |
| **Both of the last two** | Each closes the other's hole. What is left is an unmarked creation at a server that came later. |

The HTTP API recognises a repeat by making its delta again, so a creation now has two forms. It writes the marked one only once format 6 is active.

## Whose word counts

Any editor can set any attribute, and a 0.5.0 host will never guard one. A follower logs history before it has a document, so it does not know roles then.
So the choice proves itself: it counts only behind "make me owner" in the same delta. Every release refuses that of an editor. The one exception is taking over a conversation that has no owner, after which they are one.
It is a mark, and no attribute, so the content cannot show a value that does not count, and a successor copies none.

## When someone came

| Option | Why not, or why |
|---|---|
| In the document, beside each role | Checked, and right after any cut. But every saved document of 0.5.0 lacks it, and would have to be made again from its history. |
| By reading the history when asked | Thousands of resumes after a failover would each read a whole history. |
| **A row for each local participant** | Written where invitations are noted already. A resume reads one row, and a keystroke none. A cut moves rows that lie past it back to its end. |

`Access.readsFrom` is the one answer, so that groups can join people there later.

A wrong first guess: "from the version that added them" took the verifiable export from everyone who was invited in the app's dialog, since the app creates first and invites in the next versions.
So a short past that has lost nothing stays whole. The bound of 256 versions and 1 MiB keeps that look cheap, and alike on every node.
At first only text and attributes counted as lost, so a newcomer saw who had been invited by mistake and removed. Another person's removal now counts too.

## Files

A digest cannot be learned from any call that a newcomer may make. But one who has heard it could type an item with it, and so make the file part of the present text, or claim it for a successor.
Each naming therefore leaves a row for its author, and one's own naming of an older file does not count. Most downloads are settled by those rows and one message. The rest look at the document from when the reader came.
The stored name is the first upload's, so a newcomer gets the name from text that they may read.

Refusing the naming at its author's server would also stop two newcomers who help each other. It was left out: it puts a wait for a playback on the path of a keystroke.

## Left as it is

- A delta on an old base is taken. It shows its writer nothing, and refusing it would lose the typing of someone who was removed and added again while offline.
- The hash at `from` could confirm a guess of the whole earlier history, with its writers' ids and times to the millisecond.
- The app shows no link to a successor that one was added to later, since it cannot read that one's first change.
