/** The operator's API under /admin, and its client. docs/admin-api.md describes it. */
package org.lattice.node.admin;
