package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.node.admin.Admin;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.api.Program.Events;

/** Passwords and tokens, through the HTTP API. */
class TokenApiTest extends ApiFixture {
  private static final String PASSWORD = "a long password";

  @Test
  void aRevokedTokenLosesEveryRouteAndItsStream() throws Exception {
    a.admin().putAccounts(List.of(new Admin.NewAccount("carol", "a long password", null)));
    Program carol =
        alice.bearing(
            alice
                .call("POST sign-in", "{'name':'carol','password':'a long password'}")
                .at("/token"));
    Answer issued = carol.call("POST tokens", "{'label':'bot'}");
    Program bot = carol.bearing(issued.at("/token")).through(a.urls().getLast());
    assertThat(bot.call("GET tokens").all("current")).containsExactly("false", "true");
    assertThat(alice.call("DELETE tokens/" + issued.at("/id")).status()).isEqualTo(404);

    try (Events events = bot.follow("events")) {
      assertThat(events.next()).startsWith("event: ready");
      carol.call("DELETE tokens/" + issued.at("/id")).ok();
      assertThat(events.next()).isEqualTo("event: end data: {'cause':'unauthorized'}");
    }
    for (UserApi.Route route : UserApi.routes()) {
      assertThat(probe(bot, route, id).status()).as(route.path()).isEqualTo(401);
    }
    carol.call("POST sign-out").ok();
  }

  @Test
  void aNewPasswordEndsEveryTokenAndItsStreamsOnEveryNode() throws Exception {
    Program dana = Program.signUp(a, "dana");
    List<Events> streams = new ArrayList<>();
    for (URI node : a.urls()) {
      streams.add(dana.through(node).follow("events"));
      assertThat(streams.getLast().next()).startsWith("event: ready");
    }
    a.admin()
        .putAccounts(List.of(new Admin.NewAccount("dana", null, "dana.one-more-token-of-hers")));
    assertThat(dana.call("GET tokens").all("id")).as("no password changed").hasSize(2);

    a.admin().putAccounts(List.of(new Admin.NewAccount("dana", "a long password", null)));

    for (Events events : streams) {
      try (events) {
        assertThat(events.next()).isEqualTo("event: end data: {'cause':'unauthorized'}");
      }
    }
    for (URI node : a.urls()) {
      assertThat(dana.through(node).call("GET tokens").status()).isEqualTo(401);
    }
  }

  @Test
  void aUserChangesTheirPasswordAndKeepsOnlyTheTokenThatDidIt() throws Exception {
    Program erin = signIn("erin");
    Program other = erin.bearing(erin.call("POST tokens", "{'label':'bot'}").at("/token"));
    String change = "{'current':'%s','replacement':'%s'}";

    assertThat(erin.call("POST password", change.formatted("a guess", "a new one")).status())
        .isEqualTo(403);
    assertThat(erin.call("POST password", change.formatted(PASSWORD, "short")).status())
        .isEqualTo(400);
    assertThat(
            erin.bearing("none")
                .call("POST password", change.formatted(PASSWORD, "a new one"))
                .status())
        .isEqualTo(401);
    try (Events others = other.through(a.urls().getLast()).follow("events")) {
      assertThat(others.next()).startsWith("event: ready");
      erin.call("POST password", change.formatted(PASSWORD, "a new one")).ok();
      assertThat(others.next()).isEqualTo("event: end data: {'cause':'unauthorized'}");
    }

    assertThat(other.call("GET tokens").status()).isEqualTo(401);
    assertThat(erin.call("GET tokens").all("label")).containsExactly("sign-in");
    String signIn = "{'name':'erin','password':'%s'}";
    assertThat(erin.call("POST sign-in", signIn.formatted(PASSWORD)).status()).isEqualTo(401);
    erin.call("POST sign-in", signIn.formatted("a new one")).ok();
  }

  @Test
  void guessesAtTheOldPasswordAreLimitedTogetherWithSignIns() throws Exception {
    Program fay = signIn("fay");
    String guess = "{'current':'a guess','replacement':'a new one'}";
    for (int i = 0; i < 10; i++) {
      assertThat(fay.call("POST password", guess).status()).isEqualTo(403);
    }

    assertThat(fay.call("POST password", guess).status()).isEqualTo(429);
    assertThat(fay.call("POST sign-in", "{'name':'fay','password':'a guess'}").status())
        .isEqualTo(429);
  }

  private static Program signIn(String name) throws Exception {
    a.admin().putAccounts(List.of(new Admin.NewAccount(name, PASSWORD, null)));
    Program nobody = new Program(a.urls().getFirst(), name + "@" + a.name(), "");
    String credentials = "{'name':'%s','password':'%s'}".formatted(name, PASSWORD);
    return nobody.bearing(nobody.call("POST sign-in", credentials).at("/token"));
  }
}
