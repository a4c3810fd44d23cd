package org.lattice.simulation.check;

import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.lattice.client.ClientListener;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Names;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Held;
import org.lattice.protocol.proto.ClientProto.Leap;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.Refused;
import org.lattice.protocol.proto.ClientProto.Saved;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;
import org.lattice.protocol.proto.ClientProto.Update;

/** Judges every message that one client is sent. */
final class ClientWatch implements ClientListener {
  private final Checker checker;
  private final String address;
  private final String domain;
  private final boolean keepsOrder;

  /** For each unanswered Open, the newest version that the domain had shown anyone by then. */
  private final Map<String, Long> floors = new HashMap<>();

  /** When each conversation was first opened, since it was last closed. */
  private final Map<String, Long> openedNanos = new HashMap<>();

  /** For each open conversation, the version that the next update must follow. */
  private final Map<String, Long> positions = new HashMap<>();

  /** Each conversation's unanswered Open, if that resumed. */
  private final Map<String, Open> resumes = new HashMap<>();

  /** A departure that was known to be refused by the first Open is no ground for closing it. */
  private final Map<String, Set<WriterId>> refusedBeforeOpen = new HashMap<>();

  /** How often the domain had been restored when this connection began. */
  private int restores;

  ClientWatch(Checker checker, String address, boolean keepsOrder) {
    this.keepsOrder = keepsOrder;
    this.checker = checker;
    this.address = address;
    this.domain = Names.domainOf(address);
  }

  @Override
  public void sent(ClientMessage message) {
    switch (message.getKindCase()) {
      case HELLO -> {
        floors.clear();
        openedNanos.clear();
        resumes.clear();
        refusedBeforeOpen.clear();
        positions.clear();
        restores = checker.restores(domain);
      }
      case OPEN -> {
        String id = message.getOpen().getConversation();
        boolean first = floors.putIfAbsent(id, checker.history(id).shown(domain)) == null;
        openedNanos.putIfAbsent(id, checker.nanos());
        if (!message.getOpen().getHash().isEmpty()) {
          resumes.put(id, message.getOpen());
        } else if (first) {
          resumes.remove(id); // Otherwise the answer to the earlier Open may cross this one.
        }
        refusedBeforeOpen.computeIfAbsent(id, _ -> Set.copyOf(checker.history(id).toldRefused()));
      }
      case SUBMIT -> {
        History history = checker.history(message.getSubmit().getConversation());
        Delta delta = Stored.delta(message.getSubmit().getDelta());
        if (keepsOrder) {
          history.submittedInTurn(this, delta);
        }
        history.submitted(delta);
      }
      default -> {}
    }
  }

  @Override
  public void received(ServerMessage message) {
    checker.saw(address, message);
    if (isOfEnded(message)) {
      return;
    }
    switch (message.getKindCase()) {
      case SNAPSHOT -> snapshot(message.getSnapshot());
      case RESUMED -> {
        floors.remove(message.getResumed().getConversation());
        positions.put(message.getResumed().getConversation(), message.getResumed().getVersion());
      }
      case UPDATE -> update(message.getUpdate());
      case LEAP -> leap(message.getLeap());
      case HELD -> held(message.getHeld());
      case SAVED -> saved(message.getSaved());
      case REFUSED -> refused(message.getRefused());
      case CLOSED -> closed(message.getClosed());
      default -> {}
    }
  }

  private boolean isOfEnded(ServerMessage message) {
    String id =
        switch (message.getKindCase()) {
          case SNAPSHOT -> message.getSnapshot().getConversation();
          case UPDATE -> message.getUpdate().getConversation();
          case LEAP -> message.getLeap().getConversation();
          case HELD -> message.getHeld().getConversation();
          case SAVED -> message.getSaved().getConversation();
          case REFUSED -> message.getRefused().getConversation();
          case CLOSED -> message.getClosed().getConversation();
          default -> "";
        };
    return !id.isEmpty() && checker.history(id).isEnded();
  }

  @Override
  public void rejected(Goodbye goodbye) {
    throw new BrokenPromise(address + " was turned away: " + goodbye.getReason());
  }

  private void snapshot(Snapshot snapshot) {
    History history = checker.history(snapshot.getConversation());
    long version = snapshot.getVersion();
    Long floor = floors.remove(history.id());
    require(
        floor == null || version >= floor,
        "%s: %s opened version %d after %s was shown",
        history.id(),
        address,
        version,
        String.valueOf(floor));
    document(history, version, snapshot.getHash(), snapshot.getContent());
  }

  private void leap(Leap leap) {
    History history = checker.history(leap.getConversation());
    require(
        Objects.equals(positions.get(history.id()), leap.getAfter())
            && leap.getVersion() > leap.getAfter(),
        "%s: %s got a gap or a repeat at version %d",
        history.id(),
        address,
        leap.getAfter());
    document(history, leap.getVersion(), leap.getHash(), leap.getContent());
  }

  private void document(History history, long version, ByteString hash, ByteString content) {
    content(history, version, hash);
    require(
        history.isContentAt(version, content),
        "%s: %s got another document at version %d",
        history.id(),
        address,
        version);
    positions.put(history.id(), version);
  }

  private void update(Update update) {
    History history = checker.history(update.getConversation());
    long version = update.getVersion() - update.getChangesCount();
    require(
        Objects.equals(positions.put(history.id(), update.getVersion()), version),
        "%s: %s got a gap or a repeat at version %d",
        history.id(),
        address,
        version);
    content(history, update.getVersion(), update.getHash());
    for (Change change : update.getChangesList()) {
      Entry entry = history.at(++version).entry();
      require(
          entry.delta().writer().equals(new WriterId(change.getAuthor(), change.getWriter()))
              && entry.delta().number() == change.getNumber()
              && history.areOpsAt(version, change.getOpsList()),
          "%s: %s got another change as version %d",
          history.id(),
          address,
          version);
    }
  }

  private void content(History history, long version, ByteString hash) {
    head(history, version, hash);
    require(
        version <= history.readable(address),
        "%s: %s got version %d after their removal",
        history.id(),
        address,
        version);
  }

  private void head(History history, long version, ByteString hash) {
    require(
        history.isHashAt(version, hash),
        "%s: %s got another version %d",
        history.id(),
        address,
        version);
    if (isCurrent()) {
      history.show(domain, version);
    }
  }

  private void held(Held held) {
    if (isCurrent()) {
      checker.history(held.getConversation()).promised(writer(held.getWriter()), held.getNumber());
    }
  }

  private void saved(Saved saved) {
    History history = checker.history(saved.getConversation());
    Version version = history.at(saved.getVersion());
    require(
        version.writer().equals(writer(saved.getWriter()))
            && version.entry().delta().number() == saved.getNumber(),
        "%s: %s was falsely acknowledged at version %d",
        history.id(),
        address,
        version.number());
    head(
        history,
        saved.getVersion(),
        saved.getHash()); // It may have been on its way as they left a group.
  }

  private void refused(Refused refused) {
    History history = checker.history(refused.getConversation());
    require(
        history.isRefusedFrom(writer(refused.getWriter()), refused.getNumber()),
        "%s: %s got a refusal that the host did not commit",
        history.id(),
        address);
    if (isCurrent()) {
      history.toldRefused().add(writer(refused.getWriter()));
    }
  }

  private void closed(Closed closed) {
    History history = checker.history(closed.getConversation());
    Long floor = floors.remove(history.id());
    Long position = positions.remove(history.id());
    // A removal may cross a second Open, and is then about the view that the client still has.
    boolean ofView = floor == null || closed.getCause() == Closed.Cause.REMOVED;
    long since = ofView && position != null ? position : floor != null ? floor : 0;
    Open resumed = resumes.remove(history.id());
    if (closed.getCause() != Closed.Cause.NOT_FOUND && floor != null && resumed != null) {
      // They may not read what they missed while they were out.
      since = Math.min(since, resumed.getVersion());
    }
    boolean denied =
        closed.getCause() == Closed.Cause.REMOVED
            || closed.getCause() == Closed.Cause.NOT_FOUND
            || (closed.getCause() == Closed.Cause.DIVERGED
                && history.groups().isUsed()
                && checker.teams().excusesLoss(address));
    Long askedNanos = openedNanos.remove(history.id());
    if (closed.getCause() == Closed.Cause.NOT_FOUND
        && askedNanos != null
        && checker.wasLeftOut(history, domain, askedNanos)) {
      return;
    }
    if (closed.getCause() == Closed.Cause.DIVERGED
        && resumed != null
        && history.isAmbiguous(domain, resumed.getVersion(), resumed.getHash())) {
      checker.toldAmbiguous(address);
      return;
    }
    require(
        denied
            && (history.wasOutside(address, since, askedNanos == null ? 0 : askedNanos)
                || history.wasLeaving(
                    address, since, refusedBeforeOpen.getOrDefault(history.id(), Set.of()))
                || history.isInvitedTooEarly(address)),
        "%s: %s was wrongly told %s",
        history.id(),
        address,
        closed.getCause());
  }

  /** What a node said before its domain was restored binds the restored domain to nothing. */
  private boolean isCurrent() {
    return restores == checker.restores(domain);
  }

  private WriterId writer(long id) {
    return new WriterId(address, id);
  }
}
