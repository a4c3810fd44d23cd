/** Counts and times that logic keeps about itself, for operators and the load tool. */
package org.lattice.platform.meter;
