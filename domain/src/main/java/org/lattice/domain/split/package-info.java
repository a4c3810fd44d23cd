/** Dividing a shard in two. */
package org.lattice.domain.split;
