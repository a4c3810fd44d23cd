/** Searches what a node has stored, in each of its encodings, for text that should be gone. */
package org.lattice.domain.residue;
