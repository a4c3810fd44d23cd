package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.network.Addresses;
import org.lattice.network.Ports;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.Placement;
import org.lattice.node.api.Program.Answer;

/** Each flow begins at node 0 and ends at another, in a domain of three shards. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SignOnTest {
  private static final String OPEN = "create_accounts=true";

  /** It makes no accounts, takes no passwords, and its sign-ins are brief. */
  private static final int STRICT = 2;

  private static Campus campus;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    campus = new Campus(dir, node -> node == STRICT ? "lifetime_seconds=4\npasswords=false" : OPEN);
    ApiFixture.splitTwice(campus.domain);
  }

  @AfterAll
  static void stop() {
    campus.close();
  }

  @Test
  void theFirstSignInMakesAnAccountWhichOutlastsANewAddress() throws Exception {
    Program first = campus.user(campus.signOn("s1", "Seán.O'Brien@A.test"));
    String id = first.call("POST conversations", "{'text':'mine'}").ok().at("/conversation");

    Program again = campus.user(campus.signOn("s1", "sean.murphy@a.test"));

    assertThat(again.address()).isEqualTo("sean.obrien@a.test");
    assertThat(again.call("GET conversations/" + id).ok().text()).contains("mine");
  }

  @ParameterizedTest
  @CsvSource({
    "iss, http://127.0.0.1/other, issuer",
    "aud, another-client, audience",
    "azp, another-client, audience",
    "nonce, another, nonce",
    "nonce, , nonce",
    "email, , no claim named email",
    "email, nobody@b.test, only for addresses at a.test",
    "email, nobody, only for addresses at a.test",
    "email_verified, false, not verified",
    "email_verified, False, not verified",
    "email_verified, 0, not verified"
  })
  void aWrongClaimIsRefused(String claim, @Nullable String value, String cause) throws Exception {
    var visit = campus.new Visit();

    refused(visit.finish(visit.claims("s2", "nobody@a.test").claim(claim, value)), cause);
    assertThat(campus.domain.admin().account("nobody")).isEmpty();
  }

  @AfterEach
  void refuseUserInfo() {
    campus.provider.userInfo = "401";
  }

  @Test
  void theUserInfoHasItsSayOnANewcomersAddress() throws Exception {
    var info = new JWTClaimsSet.Builder().subject("s20").claim("email_verified", false);
    campus.provider.userInfo = info.build().toString();
    refused(campus.signOn("s20", "una@a.test"), "not verified");
    campus.provider.userInfo = campus.provider.sign(info);
    refused(campus.signOn("s20", "una@a.test"), "not verified");

    // With a name, the ID token lacks only the verdict.
    campus.provider.userInfo = info.build().toString();
    refused(named("s20", "una@a.test"), "not verified");
    campus.provider.userInfo = "503";
    assertThat(named("s20", "una@a.test").status()).isEqualTo(503);
    info.claim("email_verified", true);
    campus.provider.userInfo = info.claim("email", "other@a.test").build().toString();
    refused(named("s20", "una@a.test"), "not verified");
    assertThat(campus.domain.admin().account("una")).isEmpty();

    campus.provider.userInfo = info.claim("email", "una@a.test").build().toString();
    named("s20", "una@a.test").ok();
  }

  @Test
  void aProviderNeedHaveNoUserInfo(@TempDir Path dir) throws Exception {
    try (Campus own = new Campus(dir, new FakeProvider(false), _ -> OPEN)) {
      var visit = own.new Visit();
      var unverified = visit.claims("s1", "una@a.test").claim("email_verified", false);
      refused(visit.finish(unverified), "not verified");
      visit = own.new Visit();
      refused(visit.finish(visit.claims("s1", "").claim("email", null)), "no claim named email");

      assertThat(own.signOn("s1", "una@a.test").ok().at("/address")).isEqualTo("una@a.test");
      assertThat(own.signOn("s1", "new@a.test").ok().at("/address")).isEqualTo("una@a.test");
    }
  }

  @Test
  void aLinkedPersonNeedsNoUserInfoButMayNotHaveAnothers() throws Exception {
    named("s21", "vic@a.test").ok();
    for (String failure : List.of("401", "503", "nonsense")) {
      campus.provider.userInfo = failure;
      campus.signOn("s21", "").ok();
    }
    campus.provider.userInfo = "{\"sub\":\"another\"}";
    refused(campus.signOn("s21", "vic@a.test"), "same subject");
  }

  @Test
  void aTokenThatIsForgedUnsignedOrOldIsRefused() throws Exception {
    var visit = campus.new Visit();
    var claims = visit.claims("s2", "nobody@a.test");
    String forged = campus.provider.sign(claims, FakeProvider.newKey());

    refused(visit.finish(1, visit.query(forged)), "signature");
    refused(visit.finish(1, visit.query(new PlainJWT(claims.build()).serialize())), "Signed");
    refused(visit.finish(claims.claim("exp", 1000)), "Expired");
  }

  @Test
  void anAnswerToAnotherVisitIsRefused() throws Exception {
    var visit = campus.new Visit();
    var other = campus.new Visit();
    String code = campus.provider.sign(visit.claims("s3", "cat@a.test"));

    refused(visit.finish(1, other.query(code)), "state");
    refused(visit.finish(1, "code=" + code), "state");
    refused(other.finish(1, other.query(code)), "nonce");
    refused(visit.finish(1, visit.query(code) + "&iss=http://127.0.0.1/other"), "issuer");
    visit.finish(1, visit.query(code)).ok();
  }

  @Test
  void aReplayIsRefusedByEveryNode() throws Exception {
    var visit = campus.new Visit();
    String query = visit.query(campus.provider.sign(visit.claims("s4", "dan@a.test")));
    campus.user(visit.finish(1, query)).call("POST sign-out").ok();

    for (int node = 0; node < 3; node++) {
      refused(visit.finish(node, query), "used already");
    }
    assertThat(campus.domain.admin().tokens("dan")).isEmpty();
  }

  @Test
  void aFlowCanEndAtANodeThatWasAdded(@TempDir Path dir) throws Exception {
    try (Campus grown = new Campus(dir, _ -> OPEN)) {
      List<String> ports = Ports.free(2).stream().map(Addresses::format).toList();
      var added = new Placement.NewNode("http://" + ports.getFirst(), ports.getLast());
      var _ =
          grown.domain.nodes().getFirst().awaitAnswer(() -> grown.domain.admin().addNode(added));

      var started =
          grown.stranger(0).call("POST sign-on/start", "{'origin':'" + added.url() + "'}");

      assertThat(URI.create(started.ok().at("/url")).getQuery())
          .contains("redirect_uri=" + added.url() + "/");
    }
  }

  @Test
  void badInputGetsAClearError() throws Exception {
    var visit = campus.new Visit();
    Program stranger = campus.stranger(1);
    String body = "{'origin':'" + campus.origin() + "','query':'','flow':'FLOW'}";
    String old = visit.flow.replaceFirst("\\d+", "1");

    refused(stranger.call("POST sign-on/finish", body.replace("FLOW", old)), "too long");
    assertThat(stranger.call("POST sign-on/finish", body).status()).isEqualTo(400);
    assertThat(stranger.call("POST sign-on/start", "{'origin':'https://b.test'}").status())
        .isEqualTo(400);
    for (String query : List.of("", "%zz=%", visit.query(""), visit.query("x"), "error=\\u0000")) {
      assertThat(visit.finish(1, query).status()).as(query).isIn(400, 403);
    }
  }

  @Test
  void someoneWhoIsGivenALeaversAddressGetsNothing() throws Exception {
    campus.signOn("leaver", "eve@a.test").ok();
    refused(campus.signOn("newcomer", "eve@a.test"), "not linked to you");

    campus.domain.admin().disable("eve");
    refused(campus.signOn("newcomer", "eve@a.test"), "not linked to you");
    refused(campus.signOn("leaver", "eve@a.test"), "disabled");

    campus.domain.admin().enable("eve");
    campus.signOn("leaver", "eve@a.test").ok();
  }

  @Test
  void anOperatorLinksAnAccountAndEndsTheLinkWithItsSignIns() throws Exception {
    Program program = Program.signUp(campus.domain, "fay");
    refused(campus.signOn("s6", "fay@a.test"), "link it to the subject s6");

    link(campus, "fay", "s6");
    Program fay = campus.user(campus.signOn("s6", "other@b.test"));
    assertThat(fay.address()).isEqualTo("fay@a.test");
    program.call("GET tokens").ok();
    var _ = Program.signUp(campus.domain, "gus");
    assertThatThrownBy(() -> link(campus, "gus", "s6")).hasMessageContaining("linked to fay");

    link(campus, "fay", null);
    assertThat(fay.call("GET tokens").status()).isEqualTo(401);
    refused(campus.signOn("s6", "fay@a.test"), "not linked to you");
  }

  @Test
  void passwordsAndNewAccountsCanBeTurnedOff() throws Exception {
    campus.domain.admin().putAccounts(List.of(new Admin.NewAccount("hal", "a password", null)));
    String password = "{'name':'hal','password':'a password'}";
    Program hal = campus.user(campus.stranger(0).call("POST sign-in", password));

    refused(hal.call("POST sign-in", password), "Passwords are turned off");
    refused(hal.call("POST password", "{'current':'a password','replacement':'12345678'}"), "off");
    assertThat(hal.call("GET server").at("/provider/passwords")).isEqualTo("false");
    refused(briefly("s7", "ida@a.test"), "no account here");
  }

  @Test
  void anExpiredSignInLosesItsStreamsInEveryShard() throws Exception {
    Program lasting = campus.user(campus.signOn("s8", "jo@a.test"));
    String pad =
        "conversations/" + lasting.call("POST conversations", "{}").ok().at("/conversation");
    Program brief = campus.user(briefly("s8", "jo@a.test"));

    for (var stream :
        Stream.of("GET events", "GET " + pad + "/events")
            .map(path -> Program.HTTP.sendAsync(brief.request(path, ""), BodyHandlers.discarding()))
            .toList()) {
      assertThat(stream.get().statusCode()).isIn(200, 401);
    }

    assertThat(brief.call("POST " + pad + "/messages", "{'text':'late'}").status()).isEqualTo(401);
    assertThat(lasting.call("GET tokens").ok().all("expiresMs")).hasSize(1);
  }

  @Test
  void peopleCarryOnWhileTheProviderIsDownAndAfterItChangesItsKey() throws Exception {
    Program kit = campus.user(campus.signOn("s9", "kit@a.test"));
    campus.provider.down = true;
    try {
      assertThat(campus.signOn("s9", "kit@a.test").status()).isEqualTo(503);
      kit.call("POST conversations", "{'text':'still here'}").ok();
    } finally {
      campus.provider.down = false;
    }
    campus.provider.replaceKey();
    campus.signOn("s9", "kit@a.test").ok();
  }

  @Test
  void aRestoreGivesBackNoLinkThatHadEnded(@TempDir Path dir) throws Exception {
    try (Campus own = new Campus(dir, _ -> OPEN)) {
      Program zed = own.user(own.signOn("moved", "zed@a.test"));
      own.signOn("replaced", "amy@a.test").ok();
      own.signOn("stays", "max@a.test").ok();
      byte[] backup = own.backup();
      link(own, "zed", null);
      link(own, "amy", "moved");
      own.signOn("newer", "mal@a.test").ok();
      own.domain.admin().disable("mal");

      own.restore(backup);

      assertThat(zed.call("GET tokens").status()).isEqualTo(401);
      refused(own.signOn("replaced", "amy@a.test"), "not linked to you");
      refused(own.signOn("newer", "renamed@a.test"), "disabled");
      assertThat(own.signOn("moved", "zed@a.test").at("/address")).isEqualTo("amy@a.test");
      own.signOn("stays", "max@a.test").ok();
    }
  }

  private static Answer named(String subject, String email) throws Exception {
    var visit = campus.new Visit();
    return visit.finish(visit.claims(subject, email).claim("name", "A Name"));
  }

  private static Answer briefly(String subject, String email) throws Exception {
    var visit = campus.new Visit();
    return visit.finish(STRICT, visit.query(campus.provider.sign(visit.claims(subject, email))));
  }

  private static void link(Campus at, String name, @Nullable String subject) throws IOException {
    at.domain.admin().link(List.of(new Admin.Link(name, subject)), false);
  }

  private static void refused(Answer answer, String cause) {
    assertThat(answer.text()).contains(cause);
    assertThat(answer.status()).isEqualTo(403);
  }
}
