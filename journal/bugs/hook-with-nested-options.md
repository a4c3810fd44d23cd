# A hook's nested options ended the node, and asking for names jammed a link

**Found by** a tester (a model), beside the fix of 150.2 to 150.4.

**How it showed.** One post of 245 KB to an incoming hook filled a heap of 4 GiB. And `GET C/names`, in a conversation with readers of 22,000 unreachable domains, stopped all traffic from its host to the asker's domain.

**Cause.** Each option of a check list was copied whole, to take two fields out of it, and options can hold check lists. So 240 levels kept 240 copies. The host's answer about names listed every domain that it could not ask, and fitted no frame.

**Fix.** The copy shares what is below it, and chosen options are remembered by their hashes. The text that a payload gives is unchanged, as repeats require. From 1,000 such domains on, the host names only itself, which already meant that nothing more can be learnt. It sends no more names than a member keeps.

**Tests.** `OtherFormatsTest.nestedOptionsAreNotCopiedAtEachLevel` counts allocated bytes. `OversizedTest.namesComeThoughVeryManyDomainsCannotBeAsked`.

**Cost.** None.
