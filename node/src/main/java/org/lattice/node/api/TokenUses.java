package org.lattice.node.api;

import org.lattice.domain.account.TokenUse;
import org.lattice.node.http.Request;

/**
 * What each route asks of a limited token. One that is not listed here is closed to all of them.
 */
final class TokenUses {
  private TokenUses() {}

  static TokenUse of(UserApi.Route route, Request request) {
    return switch (route.method() + " " + route.path().replace(UserApi.CONVERSATION, "C")) {
      case "GET C",
          "GET C/messages/{id}",
          "GET C/changes",
          "GET C/events",
          "GET C/export",
          "GET C/entry",
          "GET C/attention",
          "GET C/erasure",
          "GET C/erasure/messages",
          "GET C/participants",
          "GET C/names",
          "GET C/files/{digest}" ->
          new TokenUse(TokenUse.Kind.READ, route.subject(request));
      case "PATCH C",
          "POST C/messages",
          "PATCH C/messages/{id}",
          "DELETE C/messages/{id}",
          "PUT C/participants/{address}",
          "DELETE C/participants/{address}",
          "PUT C/read",
          "PATCH C/attention",
          "PUT C/joined",
          "DELETE C/joined",
          "POST C/files" ->
          new TokenUse(TokenUse.Kind.WRITE, route.subject(request));
      case "POST C/hooks/{token}" -> new TokenUse(TokenUse.Kind.HOOK, route.subject(request));
      case "GET /v1/conversations",
          "GET /v1/unread",
          "GET /v1/events",
          "GET /v1/held",
          "GET /v1/refused",
          "GET /v1/people",
          "GET /v1/groups",
          "GET /v1/groups/{id}",
          "GET /v1/addresses/{address}",
          "GET /v1/profile",
          "GET /v1/blocks" ->
          TokenUse.INBOX;
      case "POST /v1/conversations",
          "POST C/successor",
          "DELETE /v1/refused/{id}",
          "PUT /v1/profile",
          "PUT /v1/blocks/{id}",
          "DELETE /v1/blocks/{id}" ->
          TokenUse.ANYWHERE;
      default -> TokenUse.CREDENTIALS;
    };
  }
}
