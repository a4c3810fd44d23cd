/** Lattice's server and load worker for the comparison in benchmarks/peers, which drives them. */
package org.lattice.load.peers;
