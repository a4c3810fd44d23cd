/** What a gateway and a shard tell each other: plain messages, in order, and nothing shared. */
package org.lattice.domain.passage;
