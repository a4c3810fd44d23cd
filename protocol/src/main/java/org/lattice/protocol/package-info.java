/** The client and federation wire formats. */
package org.lattice.protocol;
