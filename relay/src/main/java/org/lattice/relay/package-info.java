/** The store-and-forward relay between domains. */
package org.lattice.relay;
