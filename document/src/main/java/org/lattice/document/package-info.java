/** Conversations, deltas and their transformation. */
package org.lattice.document;
