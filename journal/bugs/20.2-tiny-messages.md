# Bug 20.2: one account's tiny messages delayed everyone on its node

Left over from [11.3](11.3-nameless-opens.md). Under 4 MiB frames of empty opens, closes or cursors, another account's calls took a median of 335 ms, and up to 1.1 s.

**Cause.** A frame was parsed and handled whole, in one turn of the loop. A limit on each frame would not do: the same messages can come in many frames, over 5,000 connections.

**Fix.** Each account has 256 KiB a second that is handled at once. The rest waits in its connection's `Backlog`, which counts as that account's memory and stops the socket being read.
All of an account's backlogs have one place in the background work, and go about 1 KiB at a time. A message's fields are counted before it is parsed.
The same script then saw a median of 18 ms, and at most 97 ms.

**Tests.** `ClientFramesTest` in `simulation`; `tests/system/servers/tiny_messages_delay_other_accounts.py`.

**Cost.** A keystroke reads the clock once more. A frame of over 16 KiB waits for a turn in the background. A message of over about 7,000 fields, which no client sends, ends its connection.
What still waits when a connection closes is dropped, unanswered.
