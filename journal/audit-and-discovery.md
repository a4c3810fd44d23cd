# Named operators, an audit log, and readable exports

## The problem

A model that tried 0.5.0 as a records officer found that every operator is "admin", that downloads and exports leave no line, that no metric covers backups, and that an operator can export only one conversation at a time, in binary.

## Operators

| Option | Why not, or why |
|---|---|
| Rows in the root's log | They would reach every node by themselves. But the admin API must work while the domain has no leader, and a restore would bring back an operator who was removed. |
| A file with each one's secret | Whoever can run a command on a node could pass for any of them. |
| **A file of digests** | It is read at each call, as the other secrets are. It must be copied to each node. |

A node that passes a call on sends the name with it. 0.5.0 ignores that field, and sends none.

## The log

The `access` lines were sentences. They are replaced, and not kept beside the JSON, so that there is one log.
A line is written before the call goes on, by the thread that has the call. A queue would keep a slow disk off the loop, but a call could then take effect without a line.
The file is opened for each line. That needs no signal for rotation, and only sign-ins, downloads and admin calls pay.

The last backup's time is a row in the root, so every copy reports it, and it outlasts a node. A file on the node that sent it would raise the alert whenever that node was replaced.

## Discovery

The server gives one conversation at a time, and the command makes the zip file. One stream from one node would have to pass other shards' conversations through it, and begin again after any failure.

Raw changes are no use to a reader: a keystroke is a version, and a deletion is two numbers. Giving a message's whole text before each deletion grows with the square of its length.
So the record has the text at the period's end, and each deleted stretch once, with neighbouring backspaces joined. They were first joined by writer, and a test that deleted through the HTTP API got one event for each letter, since every such write is a writer of its own.

The history is read twice: once to learn whether the conversation is wanted and where its period ends, since a host's clock may go back, and once to play it. A node plays one at a time, off its loops.

2,000 small conversations with 30 MB of files took 13.9, 9.2 and 8.9 s, through a node of five that lacked one of the three shards. The machine had about ten runnable threads for each core, so that is only an upper bound. Its effect on typists, and long histories, have not been measured.
