# 7.4: A garbled trusted.pem or revoked.pem was taken as empty

**Found by** the second operator tester, a model. With a zeroed or UTF-16 file, a host took an edit under a revoked key, and a restored one asked nobody.

**Cause.** `Pem` skipped every line that starts no block, and only a length of 0 was refused.

**Fix.** Files are read as UTF-8, or as UTF-16 after its mark. Zero bytes and blank files are refused. In the folder's lists, text outside blocks must be a comment or head a block.
A list that a known root signed, but for one or two bytes of its issuer's name, is refused as damaged. Commands read first, so they rewrite no such file.

**Test.** `DamagedKeysTest`, which failed before.

**Cost.** Free text in those lists needs a `#`. A file that is cut exactly between two blocks, or within its first comment, still reads as a shorter list.

## Two of that tester's leads

- A `keys revoke` that ended before it replaced the key in use made no key when repeated. It now makes one whenever no other is in use.
- A `keys init` that failed midway could not be repeated. It now writes `format.new` first and renames it last, and starts again only in a folder that has it. One that ends after that, before the signing key, is finished by `keys rotate --in-minutes 0`.
