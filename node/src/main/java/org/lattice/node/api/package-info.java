/** The HTTP API for users and their programs. docs/http-api.md and openapi.yaml describe it. */
package org.lattice.node.api;
