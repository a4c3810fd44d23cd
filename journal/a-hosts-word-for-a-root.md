# A host's word for a root

## The problem

Alpha trusts beta and gamma, and beta trusts only alpha. Once someone from gamma wrote in alpha's conversation, beta
could not judge the key, stopped its copy, and asked again for ever. Its HTTP reads answered a plain 200. Removing the
author did not help, since the entry stays in the history. Over 100,000 random seeds missed it, because every simulated
domain trusted every other. With 200 operators, each adding roots by hand, it is the normal case.

## Options

| Option | Why not, or what it costs |
|---|---|
| The host refuses a member whom another member does not trust | Any member's operator gets a veto, and the host must learn everyone's trust lists. |
| Skip the author's signature when there is no root | Nothing records who is answerable, and a revocation or a later root has nothing to be compared with. |
| Add the host's roots to the keyring | One host could then introduce a domain to every conversation, and to the links. |
| A vouching in each segment | A root, two signer infos and a proof, about 2 kB, on a keystroke of about 300 bytes. |
| A vouching as an entry of the history | Changes hashes and the document format, and old histories have none. |
| **A vouching beside the signer info** | Sent once for each key and follower, in the answer that already fetches the key. Segments do not change, and copies that stopped earlier heal. |

A keystroke from a domain with a root costs one more set lookup. One from a vouched domain costs two cache lookups more.
Neither was measured alone.

## Details that took thought

- **The host's key ends too.** A vouching must hold at the key time of each entry that relies on it. When it no longer
  does, the follower asks again and replaces it: a key that counts now counts for every earlier time.
- **Removal must be remembered,** or a host brings back exactly the root that the operator removed because it was
  stolen. It goes by public key, since nobody checks a root's own signature and anyone can wrap the key anew.
- **Revocations had no way in.** `trust import` took only lists of trusted roots, so "known revocations count" would
  have been empty. Hence `--root`.
- **A conflicting root cannot be found by screening segments.** The next ones may all be from the host's own users.
  So each conversation records the keys that it relies on, and the leader goes through those rows when the roots change.
  An ordinary stop is lifted by the next good segment, so this one is its own kind.
- **Exports carry only the vouchings that the exporting server relied on.** Adding them to a host's exports would have
  turned `verify --root HOST` from a failure into a pass for those who use it to demand every root.

The Java client hid the first version of this: it dropped any status that went from live to live.

## Checked by

`VouchingTest`, `VerifyCommandTest` and `StrangersTest`. In the random simulation, 141 of the first 400 seeds have
strangers, and their exports rely on 307 vouched roots.
