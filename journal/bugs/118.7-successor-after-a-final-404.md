# 118.7: A successor is made though a try with its key got 404 (open)

**Found by** the tester of the fixes of answers, a model, in a record of clients' requests.

**How it shows.** Bob asks for a successor. While it is being copied he leaves the origin or is removed, and repeats the call with the same key. The repeat gets 404, which is final, but the first try gets 201 and the successor exists.

**Cause**, from reading. There are two ways:

- Before the creation is saved, the repeat logs its denial in the origin (`Write.keepingDenial`). The creation is ordered in the successor, perhaps by another shard, so neither sees the other.
- After it, `Successor.resume` finds the copy incomplete, may not read the origin to finish it, and answers 404 while the first try goes on.

**No fix was tried.** It was found in the round's last half hour. Checking the denial again before each write would only narrow the race. The denial must be ordered in the successor, under the key of the next instalment, which needs a new kind of `Instalment` behind format 5. A copy that stays incomplete then needs an answer of its own.

**Test.** `successor_is_made_though_its_key_got_404`, tagged as a known issue.
