# 111.3: a hook cut addresses short

**Found by** the tester of the editor's fixes: `/search?q=level:"error"` led to `/search?q=level`, and `/wiki/東京（都）` to `/wiki/東京`. The fix of 105.2 caused it.

**Cause.** Quotation marks were paired only after `=`, and any full-width bracket ended an address.

**Fix.** A value also opens after `:`, `+`, `~` and `%20`. A word in full-width brackets belongs to the address if it follows a character outside ASCII.

**Test.** clients/hook_cuts_addresses_short.mjs, and two more addresses in `NothingDroppedTest`. **Cost.** A remark in such brackets, straight after such a character, is linked too, as in 0.4.0.
