/** The JSON Lines files of {@code --record}, which scenarios/RECORDING.md describes. */
package org.lattice.load.recording;
