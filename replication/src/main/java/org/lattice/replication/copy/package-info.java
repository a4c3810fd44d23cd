/** Copies a whole store as a stream of bytes, to rebuild a sibling or to keep as a backup. */
package org.lattice.replication.copy;
