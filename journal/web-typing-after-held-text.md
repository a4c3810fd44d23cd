# Typing after text that is still held

## The problem

With the host down: type " first", reload, type " second" at the end. The result was " second first". The
reloaded page was a new writer, whose positions cannot count another writer's unsaved items. Both inserts
named the same gap, and there the later goes left. [web-unsent-typing.md](web-unsent-typing.md) had ruled
out carrying on as the old writer, for two reasons that are answered below.

## Options

These were reasoned about; only the choice was built.

- **Draw the held text, and type as a new writer.** The screen would be right until the host answered.
- **Make the message read-only until the host returns.** That may be hours.
- **Keep new typing as intentions, and make deltas once the old ones are saved.** It needs a second stored
  format, and the server could not hold that typing.
- **Carry on as the old writer.** Chosen.

## A number must not be used twice

If a delta is sent before it is on the disk, a dead page may have sent one more than the store shows.
So the newest stored delta may carry `last`, which promises that no later one was sent, and only such a writer is carried on.

At first the page set it only when it was hidden for good, or after a second with no typing, to keep the disk out of
each keystroke's path. That failed [after a crash](bugs/6.5-after-a-refusal.md), and now every delta that follows an unsaved one is stored first.

## A snapshot has no stamps

The deltas' positions count the items of their base versions. The page resumes from the oldest base, and
the server sends the changes since, as for any reconnection. Undoing their inserts in reverse says in which
version each item came. No server changed. On 500 random sessions the rebuilt message equals the one that
the old page had. When nobody else has typed, which is usual with the host down, nothing is fetched.

Another open tab used to take a closed tab's deltas at once, so a reloaded page never saw them. It now
waits two seconds.

## What the random session found

Of 20 seeds of 70 steps each, one failed, and not for this reason: for 200 ms after a message gains the
focus, ProseMirror takes a move to the very start for the browser's doing and undoes it. The first guess,
a caret that the editor had not heard of yet, was wrong. Home is now a command of our own there.

## Gathered keystrokes

A server past its capacity asks for fewer deltas. The browser then rewrites its newest, unsent delta at each
keystroke and stores it again, so the status, the kept text and a reload need no second format. Others' edits
arrive meanwhile. Holding them back would delay the screen by 0.7 s, so the positions are read again from the
items. The delta is sent only once its final form is stored: a crash could otherwise leave an earlier form under
the same number.
