/** The lattice command. */
package org.lattice.cli;
