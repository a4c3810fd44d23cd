/** Keyrings in memory, for tests and simulation. */
@NullMarked
package org.lattice.trust.testing;

import org.jspecify.annotations.NullMarked;
