# 38.3: An idle stopped tab stranded the typing of a closed tab

**Found by** the tester of the changes of participants' turns.

**How it showed.** A tab with only the inbox was stopped. Another was closed with unsent typing. The next tab neither sent, showed nor listed that text.

**Cause.** Every tab queued for every other's lock, to learn of its end. The browser granted it to the stopped tab, which never let go.

**Fix.** No tab queues. Each looks at the held locks four times a second, and asks for a free one only if it is available at once. The lock is the same exclusive one, so only one tab adopts, whatever its release.

**Rejected.** Waiting in shared mode: a stopped tab would hold that too. A second lock for adoption: a tab of an earlier release would not know it, and two could adopt one writer.

**Tests.** In the browser, "a stopped tab does not keep a closed tab's typing from the next one". `7bc1dc8d:finds/clients/idle_stopped_tab_strands_a_closed_tabs_typing.mjs`.

**Cost.** A takeover starts up to 250 ms later, or a second in a hidden tab. A stopped tab of an earlier release still queues, and a tab that stops after it has adopted typing keeps it, like its own.
