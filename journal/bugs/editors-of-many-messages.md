# A conversation's lists of editors had no bound

**Found by** a tester, which is a model. 0.6.0 has it.

**How it showed.** Twelve editors with long addresses each deleted 190,000 empty messages. Opening the conversation then ended the node, and the client's next try the next.

**Cause.** Six bytes of a delta make its author an editor of a message. No limit counted that, and a snapshot or a saved document repeats each address for each message: 700 MB.

**Fix.** The host's leader refuses a delta that would take the editors past 32 MiB, or 48 MiB for an owner, and counts the deltas on their way too (`EditorRoom`). A conversation whose editors weigh over 128 MiB, from an earlier release or another host, counts as too large to show or save.

| Option that lost | Why |
|---|---|
| Leave some editors out | Erasure by person and discovery go by them. |
| A check in the log's rules | An erasure changes who counts as an editor, and nodes scrub at different times, so they could decide differently. |
| Number the addresses | Earlier clients and siblings could not read it, and the pairs would still have no bound. |

**Tests.** `ManyEditorsTest`, `EditorBytesTest`, and `opening_a_conversation_with_many_editors_ends_the_node.py`.

**Cost.** One look-up of the message for each delta at the host's leader. Past about 300,000 pairs of a message and an editor, people can change only messages that they have written or changed before.
