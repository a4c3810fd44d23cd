/** A process that plays a share of the clients. */
package org.lattice.load.worker;
