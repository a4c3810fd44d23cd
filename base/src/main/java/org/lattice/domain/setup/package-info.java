/** What a node is given: its settings, and its ways to the outside world. */
package org.lattice.domain.setup;
