/** Answers that need more than one shard. */
package org.lattice.domain.gather;
