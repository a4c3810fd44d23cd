/** Runs the processes of one machine, and applies the faults that hit them. */
package org.lattice.load.machine;
