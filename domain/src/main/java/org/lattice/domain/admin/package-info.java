/** What operators and programs ask of a domain. */
package org.lattice.domain.admin;
