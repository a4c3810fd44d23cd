# A damaged `owner` file kept a node down

**Found by.** The storage tester, a model that did not write the code.

**How it showed.** The node exited at each start, as if the folder were another's.

**Cause.** Nothing told damage from another owner.

**Fix.** The file has a checksum. One that fails it, or cannot be read, is written anew, as a missing one always was. Setting the data aside instead would empty all three nodes after a common error.

**Test.** `OwnerFileTest`, with every single flipped bit.

**What went wrong on the way.** A flipped line break first passed for part of the domain's name.

**Cost.** A folder that is both damaged there and another node's is not refused by this check.
