# 83.13: The repeat of a saved successor got 404

**Found by** the testers of records, gateways and homes, all models, once its caller was out of the origin.

**Cause.** A repeat plans the copy again, and read the origin with today's access.

**Fix.** For someone who was once invited, the plan is made without that check, and only compared. If its creation is the saved one and its last instalment is saved, the call gets the first answer.

**Not chosen.** Finishing a half-made copy from outside. Anyone can write an `origin` that names a version after their removal, so that would leak it.

**Test.** `SuccessorTest`. **Cost.** None.
