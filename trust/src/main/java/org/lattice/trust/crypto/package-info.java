/** Thin wrappers over the libraries' primitives. */
@NullMarked
package org.lattice.trust.crypto;

import org.jspecify.annotations.NullMarked;
