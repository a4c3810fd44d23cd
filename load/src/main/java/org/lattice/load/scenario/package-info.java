/** A scenario file, read and checked as scenarios/FORMAT.md says. */
package org.lattice.load.scenario;
