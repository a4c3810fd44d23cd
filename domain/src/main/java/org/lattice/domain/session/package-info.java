/** Clients: what they open, see and submit. */
package org.lattice.domain.session;
