/** Which texts and names count as the same. */
package org.lattice.domain.text;
