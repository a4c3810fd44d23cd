/** What a server does, free of sockets, clocks and threads. */
package org.lattice.domain;
