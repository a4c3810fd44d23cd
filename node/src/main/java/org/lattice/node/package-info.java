/** One server process: the domain logic on real sockets and disks. */
package org.lattice.node;
