/**
 * How hosted shards reach other domains. A peer has one link, which ends at the leader of the
 * <i>home</i>, the shard that holds the followed conversations. A {@link
 * org.lattice.domain.inner.Junction} there passes what the peer asks of a host to each hosted
 * shard's {@link org.lattice.domain.inner.HomeLink}, and makes one host's answer of theirs.
 */
package org.lattice.domain.inner;
