# A flipped bit in the manifest left a node opening for ever

**Found by.** The storage tester, a model that did not write the code.

**How it showed.** The node spun on one core, and ignored SIGTERM.

**Cause.** RocksDB acts on a record's type before it checks the checksum, and loops on the types of a recycled log.

**Fix.** `Manifest.checkTypes` walks the records first, and reports any other type than the four as damage.

**Test.** `LocalFolderTest.aManifestRecordOfAnotherTypeIsDamage`, for every type. On 0.2.0 it had not ended after 40 s.

**Cost.** The manifest is read twice at an opening.
