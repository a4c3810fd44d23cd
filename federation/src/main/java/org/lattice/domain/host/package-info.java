/** The leader's work for conversations that this domain hosts. */
package org.lattice.domain.host;
