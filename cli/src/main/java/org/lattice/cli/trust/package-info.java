/** The keys and trust commands. */
@NullMarked
package org.lattice.cli.trust;

import org.jspecify.annotations.NullMarked;
