/** Consensus among a domain's nodes: MicroRaft, and the safeguards around it. */
package org.lattice.replication.raft;
