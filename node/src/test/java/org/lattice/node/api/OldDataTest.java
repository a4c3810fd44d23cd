package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.admin.Admin;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.http.Json;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.protocol.export.ExportAudit;

/**
 * Runs today's node on a data folder that 0.1.0 left when it was killed. If this fails, an upgrade
 * would fail too: change the code, never the archive or what is expected of it.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OldDataTest {
  private static final String HOSTED = "a.test/26f345988a9ee19a8b3bf317";
  private static final String FOLLOWED = "b.test/06ea3dce23ad6833adb4fbe7";

  private static LocalFederation federation;
  private static LocalNode node;
  private static Program alice;

  /** The other domain stays away, so nothing can be fetched again. */
  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    OldData.unpack("0.1.0.zip", dir);
    federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("a.test")).withNodes(1));
    node = federation.nodes().getFirst();
    alice = new Program(node.url(), "alice@a.test", "alice.a-secret-for-the-tests");
  }

  @AfterAll
  static void stop() {
    federation.close();
  }

  @Test
  void theHostedHistoryVerifiesAndGrows() throws Exception {
    ExportAudit audit = OldData.audit(node, HOSTED);
    assertThat(audit.domains()).containsExactly("a.test", "b.test");
    assertThat(audit.document().version()).isEqualTo(77);
    assertThat(Bodies.hex(audit.document().hash()))
        .isEqualTo("0f74e643a74a2b783ed71d9de0c3338a1b31f759ea5af74a7f2563f56c89657e");
    assertThat(Bodies.hex(audit.document().contentHash()))
        .isEqualTo("c92a0b3aaf80113d983632391e6ca901d4bb70cfb63ce8f2dfc9e24e392ce3db");
    assertThat(node.admin().content(HOSTED)).isEqualTo(audit.document().content());

    Answer pad = alice.call("GET conversations/" + HOSTED).ok();
    assertThat(pad.at("/attributes/title")).isEqualTo("Outage 69");
    assertThat(pad.all("address")).containsExactly("alice@a.test", "bob@b.test");
    assertThat(pad.at("/messages/0/text")).isEqualTo("Now: 🔥 db is back up");
    assertThat(pad.at("/messages/0/spans/1/text")).isEqualTo("db");
    assertThat(pad.at("/messages/0/spans/1/attributes/bold")).isEqualTo("1");
    assertThat(pad.at("/messages/1/author")).isEqualTo("carol@a.test");
    assertThat(pad.at("/messages/1/text")).isEqualTo("Looking");

    String first = "conversations/" + HOSTED + "/messages/5712623513837453";
    alice.call("PATCH " + first, "{'version':1,'edits':[{'position':2,'insert':'the '}]}").ok();
    assertThat(alice.call("GET " + first).at("/message/text"))
        .isEqualTo("Now: 🔥 the db is back up");
    assertThat(OldData.audit(node, HOSTED).passesThrough(audit.document().hash())).isTrue();
  }

  @Test
  void theFollowedHistoryVerifies() throws Exception {
    ExportAudit audit = OldData.audit(node, FOLLOWED);
    assertThat(audit.domains()).containsExactly("a.test", "b.test");
    assertThat(audit.document().version()).isEqualTo(4);
    assertThat(Bodies.hex(audit.document().hash()))
        .isEqualTo("22c5987c5f40c6bd18216450f6f7e3d6a2e2f8c279a07192d2d13d3b2ca70034");
    assertThat(Bodies.hex(audit.document().contentHash()))
        .isEqualTo("e3a18e4430c88afd98858177d208feb883fc0ec0326ca3b3a86649852eb4d0b5");
    assertThat(node.admin().content(FOLLOWED)).isEqualTo(audit.document().content());

    String pad = "GET conversations/" + FOLLOWED;
    assertThat(alice.call(pad).at("/messages/0/text")).isEqualTo("Now: ship it on Friday");
    assertThat(alice.call(pad + "?version=1").at("/messages/0/text")).isEqualTo("ship it");
  }

  @Test
  void unsavedTextAndReadMarksAreKept() throws Exception {
    assertThat(alice.call("GET refused").all("text")).containsExactly("keep me");
    assertThat(node.admin().status().peers())
        .singleElement()
        .satisfies(b -> assertThat(b.outbox()).isEqualTo(1));
    assertThat(alice.call("GET conversations?q=Friday").all("readVersion")).containsExactly("2");
  }

  /** 0.1.0 left nothing of a token that it revoked, so one that it never had is the same. */
  @Test
  void aListPostedAsAnOldOneNeverRevivesItsRevokedTokens() throws Exception {
    String revoked = "carol.revoked-under-the-first-release";
    List<Admin.NewAccount> list =
        List.of(
            new Admin.NewAccount("alice", null, "alice.a-secret-for-the-tests"),
            new Admin.NewAccount("carol", null, revoked));
    String json = Json.MAPPER.writeValueAsString(list);
    assertThat(admin("/admin/ended-tokens", json)).isEqualTo("[\"carol\"]");

    assertThat(admin("/admin/accounts", json)).contains("\"tokens_still_ended\":[\"carol\"]");
    Program thief = new Program(node.url(), "carol@a.test", revoked);
    assertThat(thief.call("GET tokens").status()).isEqualTo(401);
    alice.call("GET tokens").ok();
    assertThat(admin("/admin/ended-tokens", "[{\"name\":\"alice\"}]")).isEqualTo("[]");
  }

  @Test
  void aListGivesAnOldAccountAnUnknownTokenOnlyWhenAskedTo() throws Exception {
    Program bearer = new Program(node.url(), "carol@a.test", "carol.perhaps-revoked-long-ago");
    String json = "[{\"name\":\"carol\",\"token\":\"" + bearer.token() + "\"}]";

    assertThat(admin("/admin/accounts", json)).contains("\"tokens_not_added\":[\"carol\"]");
    assertThat(bearer.call("GET tokens").status()).isEqualTo(401);

    assertThat(admin("/admin/accounts?new_tokens=1", json)).isEmpty();
    bearer.call("GET tokens").ok();
    assertThat(admin("/admin/accounts", json)).isEmpty();
  }

  private static String admin(String path, String json) throws Exception {
    String secret = Files.readString(node.config().paths().adminSecret()).strip();
    HttpRequest request =
        HttpRequest.newBuilder(node.url().resolve(path))
            .header("Authorization", "Bearer " + secret)
            .POST(BodyPublishers.ofString(json))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, BodyHandlers.ofString()).body();
    }
  }

  @Test
  void accountsAndRemovalsStand() throws Exception {
    assertThat(node.admin().accounts(""))
        .extracting(Admin.Account::name)
        .containsExactly("alice", "carol", "dave");
    String signIn = "{'name':'alice','password':'alice\\u0027s password'}";
    assertThat(alice.call("POST sign-in", signIn).ok().at("/address")).isEqualTo("alice@a.test");

    Program carol = new Program(node.url(), "carol@a.test", "carol.a-secret-for-the-tests");
    assertThat(carol.call("GET conversations/" + HOSTED).status()).isEqualTo(404);
  }
}
