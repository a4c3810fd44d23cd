/** How the parts of a run keep in step: one script, shared milestones and a shared clock. */
package org.lattice.load.progress;
