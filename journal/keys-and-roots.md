# Roots, keys and their files

## The problem

History must verify for years, through rotation and expiry, among organisations with no common
authority. An operator should have few files to carry, and a mistake in one must not stop a node.

## Choices

- **A root for each domain, scoped by whoever trusts it.** X.509 name constraints are set by the
  issuer, which is the party we guard against. So `trusted.pem` says what each root may name. Relays
  are scoped apart; otherwise any trusted domain could issue itself a relay certificate.
- **The root has name constraints too, for its owner's browsers.** Without them, Chromium 156 and
  OpenSSL 3.0 accepted our root's certificates for `bank.example` and `127.0.0.1`. With them both
  refuse, and still accept the domain's own names. Only telling people not to import the root would
  leave an intranet without a way in. A host outside the constraints gets a warning, not a refusal:
  the JDK ignores an anchor's constraints, so such a certificate still serves siblings and tools.
- **The chain is checked once, and time is judged later.** The JDK's validator runs at the
  certificate's own start date, and the result is kept as an expiry and a revocation time. A
  repeated hello then costs 0.8 µs, against about 3 ms for the first in a cold JVM.
- **The sealing key is derived from the signing key,** so a key is one standard PEM pair and all
  three nodes compute the same signer id.
- **One file of roots, not one for each.** It is replaced atomically, and an idle check for changes
  is five `stat` calls (9 µs).

## What went wrong

- At first a key vouched only from its start date. A host signs old history with its present key,
  so only expiry and revocation count now.
- Revocation looked at the last certificate of a chain. The validator accepts a chain padded with
  the root itself, which would have hidden a revoked key. Every link is looked up now.
- We assumed that certificate parsers throw only their checked exceptions. Seeded fuzzing found two
  that do not: the JDK's on an Ed25519 key of no bytes, and BouncyCastle's on a key that is off the
  curve. Anyone could have sent either in a hello. The second showed only when the tests ran with
  the native library turned off. With the native library, 600,000 rounds each of frames, hellos,
  certificates and proofs found nothing more.
- We blamed slow start-up on the JVM verifying BouncyCastle's signed jar, which a mere mention of
  its provider set off. Keeping it unloaded helped little: opening a keyring on one core went from
  2.3-2.7 s to 1.9-2.4 s, together with dropping a redundant key check. About half of the rest is
  Corretto verifying its jar, unpacking its library and testing itself.
- A federation of three domains for simulation took 37 ms, much of it in the JDK's Ed25519 signing
  certificates. With Corretto it takes 21 ms on one core and 7 ms once fully warm, half of that in
  the JDK's chain check.
