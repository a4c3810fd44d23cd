/** The JSON Lines files of {@code --record}, which docs/load-tool.md describes. */
package org.lattice.load.recording;
