# Event ids after a restore

A restored host numbers new entries as it numbered those that it lost. A socket resumes with a hash, and so notices. A stream
resumed with a bare version, and silently skipped the new versions up to it. A socket whose version was past the restored head
waited for ever, or until new writes reached that number.

| Option | Why not |
|---|---|
| A hash in every id | The released docs say that an id is a version, and programs build `Last-Event-ID` from one. All would break, on domains never restored. |
| Skip version numbers after a restore | A version counts deltas, and nobody knows how many were lost. |
| Remember which accounts or tokens have started afresh | Two programs with one token get a wrong answer, and starting a stream would need a log entry. |
| Compare entries' times with the restore's | It would depend on a clock. |

So ids change only where the number is ambiguous. A book records the first version ordered after a restore, once recovery from other
domains is over. From there on, ids carry a hash, and a bare number is `diverged`. Versions that came back from other domains keep plain ids.
The hash is that of the update's last version, since that is the one an update has. A second restore needs no more state.

The cost: a conversation created after the restore is marked too, because its name may be a lost one's. A program that
builds `Last-Event-ID` from a version gets `diverged` there when nothing was lost. That is loud and has a cure, and the skip was silent.

`after=` stays a plain version of today's history, or a program could never start again.

Later: a second restore did need more, and so did followers and overrides. See [bug 1.12](bugs/1.12-streams-skip-renumbered-versions.md).
