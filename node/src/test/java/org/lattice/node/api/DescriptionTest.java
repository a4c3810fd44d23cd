package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DescriptionTest {
  @Test
  void describesExactlyTheRoutes() {
    // These four belong to other classes. HttpApiTest calls them.
    List<String> routes =
        new ArrayList<>(
            List.of(
                "GET /v1/server", "POST /v1/sign-in", "POST /v1/sign-out", "POST /v1/password"));
    UserApi.routes().forEach(route -> routes.add(route.method() + " " + route.path()));

    assertThat(Description.operations()).containsExactlyInAnyOrderElementsOf(routes);
  }

  @Test
  void everyReferenceResolves() {
    assertThat(Description.ROOT.findParents("$ref"))
        .isNotEmpty()
        .allMatch(reference -> Description.resolve(reference).isObject());
  }
}
