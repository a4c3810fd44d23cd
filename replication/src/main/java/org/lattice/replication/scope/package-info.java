/** Timers, jobs and messages that end together when a replica starts over. */
package org.lattice.replication.scope;
