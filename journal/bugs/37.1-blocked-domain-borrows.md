# 37.1 and 37.2: A blocked domain borrowed what the host wrote after the block

**Found by** the tester of the loans, a model. The fix of [17.4](17.4-restored-follower-and-a-gone-host.md) caused both.

**How it showed.** A host blocked a domain, took a post and went down. The blocked domain was restored, and read the post.
In 37.1 it had been set up again under a root that only the lender knew. In 37.2 the lender had itself been restored from before the block, and had borrowed the post.

**Cause.** Hosts named the roots that they shut out, and a lender took a missing or old list to mean nobody.

**Relatives.** The same held for a domain of which the host had no root, for a host of 0.2.0, for a version that overtook the list on the relay, and for a host that went within a second of the block.

**Fix.** The list is now of those who *may* read, by name and root (`Audiences`), and without one nothing is lent. Each packet of history has the number of the list that held when it left.
A follower that lacks that list empties its own before it logs the history. Borrowed copies are not lent.

**Test.** Four cases of `RestoredFollowerTest`, and `tests/system/servers/blocked_domain_borrows_under_a_new_root.py` and `restored_lender_forgets_a_block.py`.

**Cost.** Three bytes in each packet of history, and 16 for each trusted root on each connection. Peers that know a root can tell whether the host trusts it.
Nothing is lent of a host on 0.2.0, or to a domain whose new root the host never added. A restored follower that has borrowed some of a conversation lends none of it until the host returns.
