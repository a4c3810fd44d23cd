/** What the parts of a run measure, and the files that they leave. */
package org.lattice.load.measure;
