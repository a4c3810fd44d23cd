/** Writes a federation's configuration, and runs its nodes and relay as child processes. */
package org.lattice.node.launch;
