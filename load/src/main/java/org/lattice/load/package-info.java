/** The load tool and the replay of outside data. */
package org.lattice.load;
