package org.lattice.load.pages;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.lattice.load.measure.Latencies;
import org.lattice.load.support.BenchException;
import tools.jackson.databind.JsonNode;

/** A page that types into a conversation of its own, and one on another domain that shows it. */
final class PagePair {
  private static final String LETTER = "q";
  private static final int WORD_LENGTH = 5;
  private static final String TEXT = "article:not(.draft) .text";

  private static final String CREATE =
      """
      async (token, body) => {
        const headers = {Authorization: `Bearer ${token}`, "Content-Type": "application/json"};
        const answer = await fetch("/v1/conversations", {method: "POST", headers, body: JSON.stringify(body)});
        if (!answer.ok) throw new Error(await answer.text());
      }""";

  private static final String HAS_ARRIVED =
      """
      async (token, id) =>
        (await fetch(`/v1/conversations/${id}`, {headers: {Authorization: `Bearer ${token}`}})).ok""";

  private static final String FOCUS =
      """
      (selector) => {
        const editor = document.querySelector(`${selector}[contenteditable=true]`);
        editor?.focus();
        return editor !== null && document.activeElement === editor;
      }""";

  /** An account, and the node at which it loads the app. */
  record Person(String address, String token, URI node) {}

  private record Key(int phase, long wallMillis) {}

  private final Page typist;
  private final Page viewer;
  private final List<Key> letters = new ArrayList<>();

  PagePair(Chromium browser, String id, Person host, Person writer, Person reader)
      throws IOException, InterruptedException {
    typist = browser.newPage();
    viewer = browser.newPage();
    List<?> others =
        List.of(writer, reader).stream()
            .filter(person -> !person.address().equals(host.address()))
            .map(person -> Map.of("address", person.address(), "role", "editor"))
            .toList();
    visitBare(typist, host);
    typist.run(
        CREATE,
        host.token(),
        Map.of("name", id.substring(id.indexOf('/') + 1), "text", ".", "participants", others));
    open(typist, writer, id);
    open(viewer, reader, id);
    String watch = Resources.toString(Resources.getResource(PagePair.class, "watch.js"), UTF_8);
    if (!typist.await(FOCUS, TEXT) || !viewer.await(watch, TEXT, LETTER)) {
      throw new BenchException("the web app did not show " + id + "; has it been built?");
    }
  }

  /** A page of the node that runs no script. */
  private static void visitBare(Page page, Person person) {
    page.visit(person.node().resolve("/favicon.svg"));
  }

  private static void open(Page page, Person person, String id) throws InterruptedException {
    visitBare(page, person);
    if (!page.await(HAS_ARRIVED, person.token(), id)) {
      throw new BenchException(id + " did not reach " + person.address());
    }
    page.run(
        "(account) => localStorage.setItem('lattice.1.accounts', JSON.stringify([account]))",
        Map.of("address", person.address(), "token", person.token()));
    page.visit(person.node().resolve("/#/" + id));
  }

  /** Types a letter, which is timed. A word's last is followed by a space, which is not. */
  void type(int phase) {
    letters.add(new Key(phase, System.currentTimeMillis()));
    typist.press(LETTER);
    if (letters.size() % WORD_LENGTH == 0) {
      typist.press(" ");
    }
  }

  /** Waits for the letters that are still on their way. */
  void addTimesTo(IntFunction<Latencies> ofPhase) throws InterruptedException {
    var _ = viewer.await("(typed) => drawnMillis.length >= typed", letters.size());
    JsonNode drawn = viewer.run("() => drawnMillis");
    if (drawn.size() > letters.size()) {
      throw new BenchException(
          "a page drew %d letters, of %d typed".formatted(drawn.size(), letters.size()));
    }
    for (int i = 0; i < letters.size(); i++) {
      Key key = letters.get(i);
      if (i < drawn.size()) {
        ofPhase.apply(key.phase()).record(1000 * (drawn.get(i).asLong() - key.wallMillis()));
      } else {
        ofPhase.apply(key.phase()).recordMissing();
      }
    }
  }
}
