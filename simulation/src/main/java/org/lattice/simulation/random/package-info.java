/** Random users and random faults, from a seed. */
package org.lattice.simulation.random;
