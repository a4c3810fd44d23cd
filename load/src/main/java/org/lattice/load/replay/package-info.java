/** {@code lattice replay}: plays outside data with known answers through a real federation. */
package org.lattice.load.replay;
