/**
 * What the web app sends beside its edits, for {@code --like-browsers}. Both are held to
 * page-traffic.json, among this module's test resources.
 */
package org.lattice.load.imitation;
