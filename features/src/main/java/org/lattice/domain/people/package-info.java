/** What people are called, here and in other domains, and finding them by that. */
package org.lattice.domain.people;
