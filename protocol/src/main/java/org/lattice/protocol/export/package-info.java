/** A conversation's signed history as a file, and its audit. */
package org.lattice.protocol.export;
