/** Real pages of the web app in a run, timed from a key until another screen shows it. */
package org.lattice.load.pages;
