# 120.3: A step down to reader overtook its author's offline typing

**Found by** the tester of records, a model. A TypeScript program typed while offline, called `changeRole(me, "reader")` and reconnected. The host saved half a sentence and refused the rest.

**Cause.** A change of people waited only for other changes. The server does not order two writers' deltas that arrive together.

**Fix.** `changeRole` of the account itself first gives a turn to the newest delta of each of the client's writers there, and then waits until those are held or have their answers. A delta that is gathering is ended, since a later change that joined it would wait in a circle. A store with `written` keeps the turn. Java has no `changeRole`: its step down is an edit of the same writer.

**Tests.** Three cases in role-changes.test.ts, seen to fail first, and clients/offline_demotion_overtakes_typing.mjs.

**Cost.** Such a change leaves a round trip later if typing is on its way.

**Not covered.** From reading: it does not wait for another client's typing, nor for the ops of an `edit` within which it is called. There, `edits.setParticipant` keeps the order.
