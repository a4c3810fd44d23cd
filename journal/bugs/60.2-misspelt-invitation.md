# 60.2: One misspelt invitation got everything after it refused

**How it showed.** With the host down, an invitation to an address that has no account was held. When the host returned, it refused the later messages, the title and the good invitations too. A conversation created offline lost all but its first version.

**Cause.** A refusal covers its writer's later deltas, and an invitation was written by the page's one writer. [4.20](4.20-mistyped-invitation.md) had only listed what was lost.

**Fix.** `Conversation.invite` gives each invitation a writer of its own, as role changes have had since [8.13](8.13-role-change-undid-removal.md). [Turns](32.1-changes-of-participants-out-of-order.md) already keep such writers in order, and hold an invitation back until its conversation exists. People lists it as not added yet.

**Rejected.**
- Having the host accept the address and state it `unknown`, as for other domains. It would mend every client, but not under a 0.3.0 host, and programs rely on `unknown_account`. An invitation can also be `forbidden`, when that person has become an owner meanwhile.
- A writer of its own for taking a waiting invitation back, so that typing would not wait behind it. The typing could then overtake the removal, and be read by the person who was removed before it.

**The libraries.** In both, `setParticipant` inside an edit shares its fate, as their docs say, and the refusal returns all that was lost. Both now have `invite`. The Java library orders changes of people by writer and not by turn, so a later removal could overtake an invitation. There such an edit throws until the invitation has its answer.

**Tests.** The first two of `refusals.test.ts`, two in the unit `role-changes.test.ts`, and `SavingTest`'s two of invitations. Many tests had used an invitation to get typing refused. They now remove someone who has become an owner.

**Cost.** One version and one writer for each person invited. While the host is away, removing someone whose invitation is unanswered, or leaving, stays on the device with what is typed after it.
