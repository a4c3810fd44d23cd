package org.lattice.load.imitation;

import static java.time.Duration.ofSeconds;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Update;
import org.lattice.domain.news.Notice;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.InboxNews;

/** A visible tab's dealings with its inbox. It has all of its client's conversations on screen. */
public final class Page implements ClientListener {
  static final Backoff.Gaps ENTRY_GAPS = new Backoff.Gaps(ofSeconds(1), ofSeconds(30));
  private static final Duration HELD_RECHECK = ofSeconds(10);

  private final Loop loop;
  private final Client client;
  private final Calls calls;
  private final Map<String, Visit> visits = new HashMap<>(2);

  /** For the conversations that change, and are not on screen. */
  private final Map<String, Backoff> paces = new HashMap<>(0);

  private final Alarm catchUp;
  private final Alarm heldCheck;
  private boolean loaded;
  private @Nullable Runnable whenLoaded;

  /** The client must not have connected yet, and must pass on what its listener hears. */
  public Page(Loop loop, Client client, Calls calls) {
    this.loop = loop;
    this.client = client;
    this.calls = calls;
    this.catchUp = new Alarm(loop, this::catchUp);
    this.heldCheck = new Alarm(loop, () -> calls.get("held"));
    client.watchInboxNews();
  }

  /** For each document that the conversation loads. */
  public void show(OpenConversation conversation) {
    conversation.showCursor(0, 0, 0);
    visits.computeIfAbsent(conversation.id(), _ -> new Visit(loop, calls, conversation));
  }

  /** Runs the task once the calls with which the page loads have been answered. */
  public void whenLoaded(Runnable task) {
    if (loaded) {
      calls.whenAnswered(task);
    } else {
      whenLoaded = task;
    }
  }

  public void close() {
    catchUp.cancel();
    heldCheck.cancel();
    visits.values().forEach(Visit::end);
    calls.close();
  }

  @Override
  public void connected(URI node) {
    List<String> changing = List.copyOf(paces.keySet());
    paces.clear();
    if (client.resumesNews()) {
      changing.forEach(id -> inboxNews(new Notice(id, Notice.CHANGED).toNews()));
    } else {
      catchUp.after(client.catchUpNanos());
    }
  }

  @Override
  public void received(Update update) {
    Visit visit = visits.get(update.conversation());
    if (visit != null) {
      visit.changed();
    }
  }

  @Override
  public void inboxNews(InboxNews news) {
    String id = news.getConversation();
    Visit visit = visits.get(id);
    if (news.getPersonal() || (visit == null && (news.getRead() || news.getChanged()))) {
      calls.get("conversations/" + id + "/entry");
    }
    if (visit == null && news.getChanged() && !news.getPersonal()) {
      Backoff pace = paces.computeIfAbsent(id, _ -> new Backoff(loop, ENTRY_GAPS));
      loop.schedule(pace.next(), () -> hearAgain(id, pace));
    }
    if (news.getHeld()) {
      boolean expected = visit != null && visit.saveState() != SaveState.SAVED;
      heldCheck.within(expected ? HELD_RECHECK.toNanos() : 0);
    }
    if (news.getRefused()) {
      calls.get("refused");
    }
  }

  @Override
  public void inboxChanged(String conversation) {
    inboxNews(new Notice(conversation, Notice.ANYTHING).toNews());
  }

  private void hearAgain(String conversation, Backoff pace) {
    if (pace.equals(paces.get(conversation))) {
      client.hearAgain(conversation);
    }
  }

  private void catchUp() {
    if (loaded) {
      visits.values().forEach(Visit::listPrivateReplies);
    } else {
      calls.get("profile");
    }
    loaded = true;
    calls.get("conversations?limit=40");
    calls.get("held");
    calls.get("refused");
    if (whenLoaded != null) {
      calls.whenAnswered(whenLoaded);
      whenLoaded = null;
    }
  }
}
