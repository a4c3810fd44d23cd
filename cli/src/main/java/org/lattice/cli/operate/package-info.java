/** The commands that look after a running domain, through its nodes' admin API. */
package org.lattice.cli.operate;
