# 152.3: A server gave out text that it knew to be erased

**Found by** testers, which are models.

| How it showed | Cause |
|---|---|
| A member with any hold showed an erased conversation while it caught up, and for as long as the host was then away. | It put off closing its copy, since a closed one takes no history, and nothing else hid it. |
| A member that had stopped at a fork was listed as `kept`, while its users read the text. | It kept the evidence, and did nothing else. |
| After erasing a message at a follower, the next read had it. | The host's answer can overtake the mark. |

**Fix.** The member logs one of the `Veils`: its users get 503 and no inbox has the conversation, while history still arrives and the operator still reads it. A forked copy says `kept` only then. A follower answers an erasure once its copy has the mark, and otherwise with 503.

**An option that lost.** Letting a closed copy take history would have changed what every log entry does to one.

**What stays.** A page that already shows a stopped copy keeps showing it until it is opened again, if only messages were erased.

**Test.** `HidingErasedTest`, and the testers' cases. Only `erased_message_is_read_after_the_answer` shows the last row, since it takes lost frames.

**Cost.** A step of format 7, and one more look-up in the store for a read of a followed conversation. Users of a stopped copy lose all of it, and not only the erased messages, until it runs again.
