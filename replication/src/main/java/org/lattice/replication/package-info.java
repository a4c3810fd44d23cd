/** The log that the three nodes of a domain share. */
package org.lattice.replication;
