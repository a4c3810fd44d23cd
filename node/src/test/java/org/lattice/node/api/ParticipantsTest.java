package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.node.launch.LocalFederation;

/** Participants who are disabled, or who never wanted to take part. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class ParticipantsTest {
  private static LocalFederation federation;
  private static Program alice;
  private static Program abe;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("a.test", "b.test")));
    alice = Program.signUp(federation.domain("a.test"), "alice");
    abe = Program.signUp(federation.domain("a.test"), "abe");
  }

  @AfterAll
  static void stop() {
    federation.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.test", "b.test"})
  void aDisabledEditorIsCalledSoOnHerOwnDomain(String home) throws Exception {
    Program erin = Program.signUp(federation.domain(home), "erin");
    Program reader = Program.signUp(federation.domain(home), "rita");
    String pad = create("disabled-" + home.charAt(0));
    give(pad, erin, "editor");
    give(pad, reader, "reader");
    reader.call("GET " + pad).ok();

    federation.domain(home).admin().disable("erin");
    for (String path : List.of(pad, pad + "/participants")) {
      assertThat(listed(reader, path, "status")).contains(erin.address() + " disabled");
    }
    federation.domain(home).admin().enable("erin");
    assertThat(listed(reader, pad + "/participants", "status")).contains(erin.address() + " ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.test", "b.test"})
  void aGuestWhoWasLeftAsTheOnlyOwnerCanDismissItAgainAndAgain(String home) throws Exception {
    Program guest = Program.signUp(federation.domain(home), "gus");
    String pad = create("dismissed-" + home.charAt(0));
    String leave = "DELETE " + pad + "/participants/" + guest.address();
    give(pad, abe, "editor");

    for (String key : List.of("first", "second")) {
      give(pad, guest, "owner");
      awaitAt(guest, pad, give(pad, alice, "editor"));
      String version = guest.write(key, leave, "").ok().at("/version");

      assertThat(guest.write(key, leave, "").ok().at("/version")).isEqualTo(version);
      assertThat(listed(alice, pad, "role"))
          .containsExactly("abe@a.test editor", "alice@a.test owner");
    }
  }

  @Test
  void anOnlyOwnerWhoHasWrittenMustStillChooseAnother() throws Exception {
    String pad = create("written");
    give(pad, abe, "owner");
    give(pad, alice, "editor");
    abe.call("POST " + pad + "/messages", "{'text':'mine'}").ok();

    assertThat(abe.call("DELETE " + pad + "/participants/abe@a.test").status()).isEqualTo(409);
  }

  private static String create(String name) throws Exception {
    alice.call("POST conversations", "{'name':'" + name + "'}").ok();
    return "conversations/a.test/" + name;
  }

  /** Returns the version. */
  private static String give(String pad, Program to, String role) throws Exception {
    String call = "PUT " + pad + "/participants/" + to.address();
    return alice.call(call, "{'role':'" + role + "'}").ok().at("/version");
  }

  private static void awaitAt(Program reader, String pad, String version) throws Exception {
    reader.call("GET " + pad + "?version=" + version).ok();
  }

  private static List<String> listed(Program reader, String path, String field) throws Exception {
    return reader
        .call("GET " + path)
        .ok()
        .json()
        .required("participants")
        .valueStream()
        .map(one -> one.required("address").asString() + " " + one.path(field).asString(""))
        .toList();
  }
}
