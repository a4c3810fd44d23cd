/** The process that runs the domains outside a focus. */
package org.lattice.load.standin;
