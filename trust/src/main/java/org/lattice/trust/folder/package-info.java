/** Keys and trust kept in a folder of PEM files. */
@NullMarked
package org.lattice.trust.folder;

import org.jspecify.annotations.NullMarked;
