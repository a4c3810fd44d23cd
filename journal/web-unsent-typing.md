# Unsent typing in the browser

## The problem

A delta must survive a reload, a closed tab and a crash. A browser may have several tabs of one
account, and several accounts.

## Options

These were reasoned about; only the choice was built.

- **Every tab resends everything stored.** Repeats are harmless, but each tab would report the others'
  live typing as stranded, and recover the same refused text.
- **A tab's deltas expire to others after a timeout.** Browsers slow the timers of hidden tabs, so a
  live tab would look dead.
- **A reloaded page carries on as the old writer**, which would show its text in place. A delta is
  sent before its write to IndexedDB ends, so the page could reuse a number with other content. Waiting
  for the write would add the disk to every keystroke.

## The choice

Each account has its own database. Each tab holds a Web Lock and tags its deltas with the lock's name.
The account's other tabs wait on that lock, so one of them takes over the moment the tab has gone, with
no timers. Each write calls `commit()` itself, so it does not wait for a tab that is closing.

The old writer's text cannot be shown in its message until the host has rebased it, because a snapshot
has no stamps. A notice shows it meanwhile, read from the deltas. Positions compare only within one base
version, so that reading may keep a letter that was later deleted; it never drops one.

That is now only the exception: see [web-typing-after-held-text.md](web-typing-after-held-text.md).

## Reaching the disk

The first version used the browser's default durability, on the guess that waiting for the disk would
slow typing. Under `strace`, Chromium 156 made no `fsync` or `fdatasync` of its database during 100
keys. So "On this device" was not true of a power cut.

The guess was wrong: the page never waits for a write. With `durability: "strict"` the same 100 keys
made 100 `fdatasync` calls, in another process. What a slow disk could do is queue transactions, and a
closed tab loses those. So only one write is under way, and whatever is typed meanwhile goes into the
next. Deleting saved deltas does not sync, because one that comes back is only sent again.

The status waits for the write. A test holds the database busy and checks that the text shows and the
status does not; another kills the browser. Neither cuts the power.
