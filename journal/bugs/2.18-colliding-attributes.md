# 2.18: Links with one hash code froze the nodes

**Found by** the libraries tester. 48,000 links made of `Aa` and `BB` held every node for minutes at each snapshot and save.

**Cause.** `Attributes` was a key in two hash maps and was not comparable, so a bucket was searched from end to end.

**Fix.** Encoding a message needs no map any longer, and `Attributes` is comparable for the saved form's table.

**Test.** `WeightTest.linksWithOneHashCodeAreSavedAndSent`, which did not end within 100 s on the old code. **Cost.** None.
