/** Processes, disks and networks that run on one thread from a seed, and fail on request. */
package org.lattice.platform.simulated;
