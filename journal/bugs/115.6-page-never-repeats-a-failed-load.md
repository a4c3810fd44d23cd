# 115.6: after a split, an idle page lacked a new conversation or a private reply

**Found by** the tester of the clients. A shard was split just after Carol wrote to Alice. The page's load got 503 from every node, and 20 s later the inbox still lacked the conversation. 0.4.0 does so too.

**Cause.** Loads were repeated only at the next change or connection. The socket stays up during a split, so an idle page had neither.

**Fix.** A load gives its failure to `Throttle.retryIfPassing`, which runs it again after 0.5 s, and then ever more rarely, up to every 10 s. These had the same fault, and use it too: the unread count and the unfiltered list behind a search, private replies, the choices of an unlisted conversation, mentions outside the list, the profile, the push subscription, and the banners of a successor and its origin. Suggestions of people repeat a failed call as they do a partial answer.

Held and refused text, names, participants, read marks and pictures asked again already. Dialogs and playback, which a person opens, show the failure and are left so.

**Tests.** The four in failed-loads.test.ts and one in notifications.test.ts, each seen to fail first. throttle.test.ts has the pauses. The finder's script is clients/page_misses_a_conversation_that_came_before_a_split.mjs. The count, the choices, the profile and the suggestions have no test of their own.

**Cost.** A page that cannot reach its server repeats each failed load every 10 s.

**Not explained.** With the fix, on four overloaded cores, the finder's script was wrong once: 20 s after its 24th split the page lacked the conversation and the reply, and showed no failure. So a load had not ended, or the change was not announced, or an answer lacked it. That run was not traced. A traced copy with shorter pauses then passed 30 splits and 66 answers of 503. Two other copies did not finish: one's call to split timed out, and one was stopped for time.
