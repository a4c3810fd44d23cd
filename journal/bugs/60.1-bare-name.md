# 60.1: A bare name invited a namesake

**How it showed.** Someone typed `bob` in People, saw Bobs of other domains suggested, and pressed Enter. The Bob of their own domain was added, and could read the whole history. `Carol carol@gamma.test` added two Carols.

**Cause.** `parseAddresses` gave every word without an `@` the person's own domain. All three people fields use it.

**Fix.** It completes nothing. A word that is no address stops the whole form, and the error names it. `Name <address>` and `"Lee, Ann" <address>` are read as mail programs write them.

**Rejected.** Taking the only suggestion on Enter: the inbox may list one Bob while the person means another. Ignoring bare words beside an address: `bob carol@gamma.test` would then drop Bob in silence.

**Also.** The list of people cut a long address short on a phone, and with it the domain that tells namesakes apart. It now wraps.

**Tests.** `addresses.test.ts`, and "a bare name adds no namesake" in `invitations.test.ts`.

**Cost.** A colleague's address must be typed whole, or picked from the suggestions.
