/** A whole federation on one thread, from a seed. */
package org.lattice.simulation;
