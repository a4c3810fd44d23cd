/** Merges the files that a run left into the report of scenarios/REPORT.md. */
package org.lattice.load.report;
