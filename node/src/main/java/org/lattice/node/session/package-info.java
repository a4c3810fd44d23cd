/** How users get in: signing in and out, bearer tokens, and the socket to the domain. */
package org.lattice.node.session;
