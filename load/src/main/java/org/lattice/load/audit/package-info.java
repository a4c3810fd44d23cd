/** Checks the promises and takes the delivery samples, from what clients saw and servers hold. */
package org.lattice.load.audit;
