# An editor could make messages unerasable, by very many removals

**Found by** a model that read the code for relatives of 150.3 and 150.4.

**How it showed.** After 130,000 deltas that each removed somebody, an erasure was taken and no member ever erased. The removed person need not take part, so any editor can do that in a minute or two.

**Cause.** A removal ends a blank segment, and the host's plan has a leaf for each segment. Past about 120,000 it fitted no frame, and past 240,000 no log entry.

**Fix.** The leaves were never news to their receiver, which makes the same ones from its own history. So a plan of over 3.5 MiB has only their root. A member that left inside a span cannot make the later leaves, so it gets the root of those that it can make, for which the host reads the history once more. The signature is then checked after the member's pass and not before. A node that rewrites such a history reads it twice: once for the leaves, and once to replace.

The rewrite also made a proof for every leaf at once, which for a million would have taken a gigabyte. It now makes them for the part that it replaces.

**Options that lost.** Refusing the erasure leaves it to any editor whether a message can be erased. Fewer segments would change the blank history, which rule level 2 fixes. Sending the leaves in pages needs them assembled at the member, and a row of 34 MB in each store.

**Test.** `tests/system/servers/erasure_over_very_many_removals.py`.

**Cost.** A smaller plan is sent as before. A larger one needs format 7 at the host and at each member: until then the domain stays `pending`, and a member on 0.6.0 calls the notice malformed. The leaves are still held in memory, at about 170 bytes each.
