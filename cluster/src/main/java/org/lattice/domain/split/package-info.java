/** Dividing a shard in two, and keeping the same accounts in all that there are. */
package org.lattice.domain.split;
