/** What nodes and relays tell their operators: problems, and figures for Prometheus. */
package org.lattice.network.monitor;
