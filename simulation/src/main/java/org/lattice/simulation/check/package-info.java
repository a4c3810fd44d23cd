/** Judges what a simulated federation does against the promises. */
package org.lattice.simulation.check;
