/** How a request gets from the node's own loop to a shard's. */
package org.lattice.node.shards;
