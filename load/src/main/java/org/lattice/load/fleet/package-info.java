/** Which process runs where, and the folder that tells every machine. */
package org.lattice.load.fleet;
