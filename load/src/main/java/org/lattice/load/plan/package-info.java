/** All that follows from a scenario and its seed. Every part of a run computes it alike. */
package org.lattice.load.plan;
