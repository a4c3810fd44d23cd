/** The clock, disk and store that protocol logic runs on, real and simulated. */
package org.lattice.platform;
