# 80.7: `backup --verify` passed a chain that `restore` refused

**Found by** the tester of the operator's tools, a model.

**How it showed.** A backup with `--since` one of 0.2.0 verified, and could not be restored.

**Cause.** A backup of 0.2.0 can lack changes from before its index, on whose word the later one left them out. And verifying never looked at what was left out.

**Fix.** A backup in a format before 4 counts as sure only up to index 0, so the next one leaves nothing out. `StubCheck` holds each stub against the earlier files' rows.
The first try spared format 3, but a dump does not tell 3 from 2.

**Test.** `BackupChainTest`.

**Cost.** A backup since one in such a format is as large as a whole one. Verifying keeps eight bytes for each conversation. A chain that 0.4.0 made so still lacks those conversations, which `--verify` now says.
