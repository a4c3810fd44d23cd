/** What a node keeps on disk for Raft: log segments, its vote, and how far its store is settled. */
package org.lattice.replication.log;
