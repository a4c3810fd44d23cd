/** Storage in a folder of the local file system. */
package org.lattice.platform.local;
