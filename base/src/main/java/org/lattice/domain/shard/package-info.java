/** Which shard holds a conversation, which nodes hold a shard, and the way to them. */
package org.lattice.domain.shard;
