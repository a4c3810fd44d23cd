/** Documents at earlier versions. */
package org.lattice.domain.rewind;
