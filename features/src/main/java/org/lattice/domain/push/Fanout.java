package org.lattice.domain.push;

import com.google.common.collect.Iterators;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Group;
import org.lattice.document.Mentions;
import org.lattice.document.Names;
import org.lattice.domain.inbox.Attention;
import org.lattice.domain.inbox.Mention;
import org.lattice.domain.inbox.ReadMarks;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.AttentionProto.Push;
import org.lattice.domain.proto.AttentionProto.PushDue;
import org.lattice.domain.proto.AttentionProto.PushKey;
import org.lattice.domain.proto.AttentionProto.Subscription;

/** One mention's way to the devices of those whose inboxes show it, an account at a time. */
final class Fanout {
  /** An older one, as a long catch-up brings, is only marked in inboxes. */
  private static final Duration NEWS = Duration.ofDays(1);

  private final Ledger ledger;
  private final Function<Push, Future<?>> sender;
  private final PushDue due;
  private final long nowMillis;
  private final ArrayDeque<Future<?>> underWay = new ArrayDeque<>();

  /** Those who stay only if the host refuses a departure that is held. */
  private final List<String> undecided = new ArrayList<>();

  private @Nullable Iterator<String> addresses;
  private boolean checking = true;

  Fanout(Ledger ledger, Function<Push, Future<?>> sender, PushDue due, long nowMillis) {
    this.ledger = ledger;
    this.sender = sender;
    this.due = due;
    this.nowMillis = nowMillis;
  }

  /** Returns whether more steps remain. */
  boolean step() throws Documents.FailedCheck {
    PushKey key = Subscriptions.key(ledger.store());
    if (key == null || (addresses == null && !isWanted())) {
      return false;
    }
    ConversationCopy copy = ledger.conversation(due.getConversation());
    if (!ledger.cache().hasRoomFor(copy)) {
      return true;
    }
    if (checking && ledger.documents().advance(copy)) {
      return true;
    }
    Conversation document = ledger.documents().of(copy);
    if (addresses == null) {
      addresses =
          audience(copy, Mention.last(ledger, document, due.getWhom(), "", due.getVersion() - 1));
      return addresses.hasNext();
    }
    if (addresses.hasNext()) {
      tell(addresses.next(), copy, document, key);
    }
    return addresses.hasNext();
  }

  void checkNoMore() {
    checking = false;
  }

  /** Whether the host has answered for those who were passed over. */
  boolean mayResume() {
    String id = due.getConversation();
    return !undecided.isEmpty()
        && ledger.holds(id)
        && undecided.stream().noneMatch(one -> Access.isLeaving(ledger.conversation(id), one));
  }

  /** Makes its next steps those for whoever was passed over. */
  void resume() {
    addresses = List.copyOf(undecided).iterator();
    undecided.clear();
  }

  /** Whether all that it has to send is delivered, or given up. */
  boolean isSettled(long millis) {
    while (!underWay.isEmpty() && underWay.getFirst().isDone()) {
      var _ = underWay.removeFirst();
    }
    return underWay.isEmpty() && (undecided.isEmpty() || !isNews(millis));
  }

  /** A later mention has a row of its own, but is not told to its author. */
  private Iterator<String> audience(ConversationCopy copy, @Nullable Mention last) {
    if (isThis(last)) {
      return isOfEveryone() ? everyone(copy) : List.of(due.getWhom()).iterator();
    }
    return last != null
            && Names.isAt(last.by(), ledger.domain())
            && (isOfEveryone() || last.by().equals(due.getWhom()))
        ? List.of(last.by()).iterator()
        : Collections.emptyIterator();
  }

  /** Each once, however many groups they are in. */
  private Iterator<String> everyone(ConversationCopy copy) {
    Set<String> seen = new HashSet<>();
    Iterator<String> all =
        Iterators.concat(
            Iterators.transform(
                copy.locals().iterator(),
                one ->
                    Group.is(one)
                        ? GroupRows.audience(ledger.store(), one, copy.id())
                        : Iterators.singletonIterator(one)));
    return copy.hasGroups() ? Iterators.filter(all, seen::add) : all;
  }

  /** History that comes back after a restore has been told of before. */
  private boolean isWanted() {
    // A beginning that is yet to come was dated by a wrong clock.
    long began = ledger.invitations().beganMillis();
    return isNews(nowMillis)
        && !(ledger.cache().restores().any() && due.getTimeMs() < began && began <= nowMillis)
        && (isOfEveryone() || !devicesOf(due.getWhom()).isEmpty());
  }

  private boolean isNews(long millis) {
    return due.getTimeMs() > millis - NEWS.toMillis();
  }

  private void tell(String address, ConversationCopy copy, Conversation document, PushKey key) {
    List<Subscription> devices = devicesOf(address);
    if (devices.isEmpty()) {
      return;
    }
    if (!ledger.access().admits(copy, document, address)) {
      if (Access.isLeaving(copy, address) && !ledger.access().isBarred(copy, address)) {
        undecided.add(address);
      }
      return;
    }
    long read = ReadMarks.version(ledger, address, copy);
    Attention attention = Attention.of(ledger, document, address, read);
    Mention mention = attention.mention();
    if (mention == null
        || !isThis(mention)
        || (isOfEveryone() && !ledger.access().isInInbox(copy, address))
        || attention.archived()) {
      return;
    }
    Push.Builder push =
        Push.newBuilder()
            .setKey(key)
            .setAddress(address)
            .setDue(due)
            .setTitle(document.attributes().getOrDefault("title", ""))
            .setBy(mention.by())
            .setMessage(mention.message())
            .setSnippet(mention.snippet());
    devices.forEach(device -> underWay.add(sender.apply(push.setTo(device).build())));
  }

  private List<Subscription> devicesOf(String address) {
    return Subscriptions.of(ledger.store(), address, nowMillis);
  }

  private boolean isThis(@Nullable Mention mention) {
    return mention != null
        && mention.version() == due.getVersion()
        && mention.everyone() == isOfEveryone();
  }

  private boolean isOfEveryone() {
    return due.getWhom().equals(Mentions.EVERYONE);
  }
}
