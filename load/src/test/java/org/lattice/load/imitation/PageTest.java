package org.lattice.load.imitation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultiset;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.Update;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.InboxNews;
import org.lattice.simulation.Federation;
import org.lattice.simulation.User;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Takes the imitation through the steps of the web app's traffic.test.ts. It is never hidden. */
class PageTest implements Calls, ClientListener {
  private static final String BOB = "bob@b.test";
  private static final String NAMES = "GET names";
  private static final JsonNode RECORD =
      JsonMapper.shared().readTree(PageTest.class.getResourceAsStream("/page-traffic.json"));

  private final Federation federation = Federation.of(1, "a.test", "b.test");
  private final Multiset<String> sent = TreeMultiset.create();
  private ClientListener page = ClientListener.NONE;
  private int names;

  @Test
  void itKeepsThePacesOfTheRecord() {
    assertThat(Page.ENTRY_GAPS).isEqualTo(gaps(RECORD.get("entryGaps")));
    assertThat(Visit.MARK_GAPS).isEqualTo(gaps(RECORD.get("markGaps")));
    assertThat(Visit.MOST_FOLLOWED_PEOPLE).isEqualTo(RECORD.get("mostFollowedPeople").asInt());
  }

  @Test
  void itSendsWhatTheRecordSays() {
    User alice = federation.user("alice@a.test");
    OpenConversation other = alice.create("other", "Elsewhere", List.of(BOB));
    OpenConversation here = alice.create("here", "Here", List.of(BOB));
    federation.runFor(ofSeconds(5));
    User bob = federation.user(BOB, 0, this);
    bob.client().disconnect();
    Page made = new Page(bob.process(), bob.client(), this);
    page = made;

    bob.client().connect();
    OpenConversation shown = bob.open(here.id());
    made.show(shown);
    check("opens");
    typeIn(here);
    check("reads");
    shown.showCursor(FIRST_MESSAGE, 4, 4);
    typeIn(shown);
    check("types");
    rest();
    check("idles");
    typeIn(other);
    check("hears of another");
    bob.client().disconnect();
    bob.client().connect();
    check("reconnects");

    assertWithin(RECORD.get("names"), names, NAMES);
  }

  @Override
  public void get(String path, @Nullable Consumer<String> answer) {
    String kind = path.contains("parent=") ? "replies" : path.replaceAll("\\?.*|.*/", "");
    sent.add("GET " + kind);
    if (answer != null) {
      answer.accept("{\"names\":{},\"complete\":true}");
    }
  }

  @Override
  public void put(String path, String json) {
    sent.add("PUT " + path.replaceAll(".*/", ""));
  }

  @Override
  public void close() {}

  @Override
  public void sent(ClientMessage message) {
    boolean marks = message.getCursors().getCursorsList().stream().anyMatch(it -> it.getRead() > 0);
    String kind = message.getKindCase().name();
    sent.add(marks ? "mark" : CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, kind));
  }

  @Override
  public void connected(URI node) {
    page.connected(node);
  }

  @Override
  public void received(Update update) {
    page.received(update);
  }

  @Override
  public void inboxNews(InboxNews news) {
    page.inboxNews(news);
  }

  private void check(String step) {
    rest();
    names += sent.setCount(NAMES, 0);
    JsonNode expected = RECORD.get("steps").get(step);
    for (String kind : Sets.union(sent.elementSet(), Set.copyOf(expected.propertyNames()))) {
      assertWithin(expected.path(kind), sent.count(kind), kind + " when it " + step + ": " + sent);
    }
    sent.clear();
  }

  private static void assertWithin(JsonNode range, int count, String what) {
    assertThat(count).as(what).isBetween(range.path(0).asInt(0), range.path(1).asInt(0));
  }

  private void typeIn(OpenConversation conversation) {
    for (int key = 0; key < RECORD.get("keys").asInt(); key++) {
      User.type(conversation, "x");
      federation.runFor(ofMillis(RECORD.get("keyGapMs").asInt()));
    }
  }

  private void rest() {
    federation.runFor(ofMillis(RECORD.get("restMs").asInt()));
  }

  private static Backoff.Gaps gaps(JsonNode gaps) {
    return new Backoff.Gaps(
        ofMillis(gaps.get("firstMs").asInt()), ofMillis(gaps.get("longestMs").asInt()));
  }
}
