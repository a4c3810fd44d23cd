package org.lattice.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Change;
import org.lattice.document.Conversation;
import org.lattice.document.Group;
import org.lattice.document.LocalConversation;
import org.lattice.document.MalformedException;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.document.proto.DocumentProto.Participant;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Leap;
import org.lattice.protocol.proto.ClientProto.ListParticipants;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.Participants;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * A conversation that a client has open: its document, kept up to date, and one writer. It is
 * <em>loading</em> until a snapshot arrives and again after a refusal or a return, then
 * <em>editable</em>, connected or not, and finally <em>closed</em> by either side.
 */
public final class OpenConversation {
  private enum State {
    LOADING,
    EDITABLE,
    CLOSED
  }

  private final Client client;
  private final String id;
  private final ConversationListener listener;
  private State state = State.LOADING;

  /** Whether the latest Open has brought a status. If its answer comes first, the host is live. */
  private boolean hasStatus;

  /** Whether the latest Open resumes the document, and has yet to be answered. */
  private boolean resuming;

  /** Whether the server would not resume the document, so that a snapshot is to replace it. */
  private boolean stranded;

  /** Set during {@link #edit}. */
  private @Nullable Editor editing;

  /** Whether any writer has been refused here since the last edit. */
  private boolean refused;

  private @Nullable LocalConversation document;
  private long version;
  private ByteString hash = ByteString.EMPTY;

  /** The oldest version that a snapshot may have. */
  private long leastVersion;

  private Writer writer;

  /** By address: the writers of {@link #invite}. */
  private final Map<String, Writer> invitations = new HashMap<>();

  private Status status = Status.getDefaultInstance();
  private @Nullable Presence presence;

  /** The address up to which the document has the participants. Null if it has all. */
  private @Nullable String listedThrough;

  private boolean wantsParticipants;

  OpenConversation(Client client, String id, ConversationListener listener) {
    this.client = client;
    this.id = id;
    this.listener = listener;
    this.writer = newWriter(client, id, listener);
  }

  public String id() {
    return id;
  }

  public boolean isEditable() {
    return state == State.EDITABLE;
  }

  public boolean isClosed() {
    return state == State.CLOSED;
  }

  /** For reading and anchors. Changes must go through {@link #edit}, or they are never sent. */
  public LocalConversation document() {
    if (document == null) {
      throw new IllegalStateException(id + " has not been loaded");
    }
    return document;
  }

  /** The last version that the document holds, beneath its unsaved edits. */
  public long version() {
    return version;
  }

  /** The history hash at {@link #version}. */
  public ByteString hash() {
    return hash;
  }

  public WriterId writer() {
    return writer.id();
  }

  /** Counts all the client's edits here: also those from before it was opened, or were resent. */
  public SaveState saveState() {
    return refused || writer.isRefused() ? SaveState.REFUSED : client.saveState(id);
  }

  /**
   * What the server last said about its copy: whether it is stopped or behind, and who is vouched
   * for.
   */
  public Status status() {
    return status;
  }

  /** The account's own role, or else the highest of its {@linkplain Group groups}. */
  public @Nullable Role role() {
    return Group.roleOf(document(), client.address(), status.getGroupsList());
  }

  /**
   * Changes the document at once. The changes go in one delta unless they are too large for one.
   * They share it with other edits made in the same turn, while disconnected, or while saves are
   * slow. A removal or a ban ends the delta with its edit, all of which that person is sent.
   *
   * @return the number of the writer's delta that holds the last of them
   * @throws IllegalStateException unless {@link #isEditable}
   */
  public long edit(Consumer<Editor> changes) {
    checkEditable();
    if (presence != null) {
      presence.edited();
    }
    if (editing != null) {
      // An edit within an edit joins it, so that the operations stay in the order they were made.
      Editor outer = editing;
      changes.accept(outer);
      return send(outer);
    }
    Editor editor = new Editor(document(), this::checkChangeOf);
    editing = editor;
    try {
      changes.accept(editor);
    } finally {
      editing = null;
      editor.end();
      // Whatever changed the document before a failure must still reach the host.
      send(editor);
    }
    return writer.draft().number();
  }

  /**
   * Adds someone through a writer of its own. So if the host refuses that, as for a misspelt
   * address, it refuses no other edit with it. It keeps its place among the edits, and is refused
   * if an unsaved deletion before it is. The document lists them once it is saved. Until the
   * listener has its answer, no edit may change them or this account.
   *
   * @throws IllegalStateException unless {@link #isEditable}, or inside {@link #edit}
   */
  public void invite(String address, Role role) {
    checkEditable();
    checkState(editing == null, "an invitation is no part of an edit");
    checkArgument(document().role(address) == null, "%s is a participant already", address);
    Writer own = newWriter(client, id, listener);
    List<Op> ops = new ArrayList<>();
    client.writersIn(id).forEach(it -> it.lastHiding().ifPresent(last -> ops.add(last.mark())));
    ops.add(new Op.SetParticipant(address, role));
    own.draft().add(ops, version, hash);
    own.draft().seal();
    invitations.put(address, own);
    client.wrote(own);
  }

  private void checkChangeOf(String address) {
    invitations.values().removeIf(own -> own.state() == SaveState.SAVED);
    boolean waits =
        address.equals(client.address())
            ? !invitations.isEmpty()
            : invitations.containsKey(address);
    checkState(!waits, "%s cannot be changed while an invitation has no answer", address);
  }

  private long send(Editor editor) {
    if (!editor.ops.isEmpty()) {
      refused = false;
      writer.draft().add(editor.ops, version, hash);
      editor.ops.clear();
      client.wrote(writer);
    }
    return writer.draft().number();
  }

  /** Keeps the next edit out of the delta that holds the last one. */
  public void endDelta() {
    writer.draft().seal();
  }

  /**
   * False after a snapshot that {@linkplain ConversationListener#doesWithoutParticipants left them
   * out}. The document then has this account, and those who have been set since, and takes anyone
   * else for a newcomer.
   */
  public boolean hasAllParticipants() {
    return listedThrough == null;
  }

  /** Fetches any that are missing, now and after each later snapshot. */
  public void loadParticipants() {
    if (!wantsParticipants) {
      wantsParticipants = true;
      askForParticipants();
    }
  }

  /** Shows others this selection, which then follows edits. Message 0 means only "present". */
  public void showCursor(long message, int anchor, int head) {
    checkEditable();
    presence().show(message, anchor, head);
  }

  /**
   * Marks the document as read, along with the cursor that is being shown. It may be lost, as any
   * cursor may, and so is one within a second of the last.
   */
  public void markRead() {
    if (presence != null) {
      presence.markRead();
    }
  }

  public void hideCursor() {
    if (presence != null) {
      presence.hide();
    }
  }

  /** Other writers' selections, as they stand in the document now. A server shows 32 at most. */
  public List<RemoteCursor> cursors() {
    return presence == null ? List.of() : presence.others();
  }

  /** How many more people are present than {@link #cursors} shows. */
  public int unshownCount() {
    return presence == null ? 0 : presence.unshownCount();
  }

  /** Stops updates. Unsaved edits are still sent, and the listener still hears their answers. */
  public void close() {
    if (state != State.CLOSED) {
      hideCursor();
      client.sendDeltas(writer);
      unsubscribe();
      end();
    }
  }

  void startEmpty() {
    document = LocalConversation.empty(client.address());
    hash = Conversation.firstHash(id);
    state = State.EDITABLE;
    subscribe();
  }

  void startLoading(long leastVersion) {
    this.leastVersion = leastVersion;
    state = State.LOADING;
    subscribe();
  }

  void subscribe() {
    if (!isEditable() && client.isCreating(id)) {
      unsubscribe(); // It would not be found yet. The client asks once that delta has its answer.
      return;
    }
    hasStatus = false;
    resuming = isEditable();
    Open.Builder open = Open.newBuilder().setConversation(id);
    if (isEditable()) {
      open.setVersion(version).setHash(hash).setCreate(version == 0);
      open.setWriter(listener.takesLeaps() ? writer.id().id() : 0);
    } else {
      open.setVersion(leastVersion).setMayOmitParticipants(listener.doesWithoutParticipants());
    }
    client.subscriptions().open(open);
    if (presence != null) {
      presence.renew();
    }
    askForParticipants();
  }

  void disconnected() {
    if (presence != null) {
      presence.doubt();
    }
  }

  private void unsubscribe() {
    client.subscriptions().close(id);
  }

  /** Refused edits cannot be taken out of a document, so a new one is loaded for a new writer. */
  void writerRefused(Writer which) {
    refused = true;
    if (which == writer) {
      dropPresence();
      startLoading(Math.max(version, writer.savedVersion()));
    }
  }

  void receive(ServerMessage message) throws ProtocolViolation {
    if (resuming && message.getClosed().getCause() == Closed.Cause.REMOVED) {
      rejoin(message.getClosed());
    } else if (message.hasClosed()) {
      closed(message.getClosed().getCause());
    } else if (message.hasSnapshot()) {
      load(message.getSnapshot());
    } else if (message.hasStatus()) {
      hasStatus = true;
      setStatus(message.getStatus());
    } else if (message.hasResumed()) {
      answered();
    } else if (isEditable() && message.hasLeap()) {
      leap(message.getLeap());
    } else if (isEditable() && message.hasParticipants()) {
      add(message.getParticipants());
    } else if (isEditable() && message.hasCursors()) {
      presence().receive(message.getCursors());
    }
  }

  /** The account may have been added again since, or still take part through a group. */
  private void rejoin(Closed closed) {
    if (closed.getErased()) {
      closed(closed.getCause());
      return;
    }
    stranded = true;
    client.sendDeltas(writer);
    dropPresence();
    startLoading(Math.max(version, writer.savedVersion()));
  }

  private void askForParticipants() {
    if (wantsParticipants && listedThrough != null && isEditable()) {
      client.send(
          ClientMessage.newBuilder()
              .setListParticipants(
                  ListParticipants.newBuilder().setConversation(id).setAfter(listedThrough)));
    }
  }

  private void add(Participants page) {
    if (page.getAfter().equals(listedThrough)) {
      document().addParticipants(page.getParticipantsList());
      listedThrough = page.getMore() ? page.getParticipantsList().getLast().getAddress() : null;
      askForParticipants();
      if (listedThrough == null) {
        listener.participantsLoaded(this);
      }
    }
  }

  private void load(Snapshot snapshot) throws ProtocolViolation {
    if (isEditable()) {
      throw new ProtocolViolation(id + " was sent a snapshot that it did not ask for");
    }
    if (snapshot.getVersion() < leastVersion) {
      throw new ProtocolViolation(
          "%s went back from version %d to %d".formatted(id, leastVersion, snapshot.getVersion()));
    }
    try {
      document = LocalConversation.load(client.address(), snapshot.getContent());
      listedThrough = snapshot.getOmittedParticipants() > 0 ? "" : null;
      if (listedThrough != null) {
        Participant.Builder own = Participant.newBuilder().setAddress(client.address());
        document.addParticipants(List.of(own.setRole(snapshot.getRole()).build()));
      }
    } catch (MalformedException e) {
      throw new ProtocolViolation(id + ": " + e.getMessage());
    }
    if (writer.isRefused() || stranded) {
      stranded = false;
      writer = newWriter(client, id, listener);
    }
    version = snapshot.getVersion();
    hash = snapshot.getHash();
    state = State.EDITABLE;
    askForParticipants();
    answered();
    if (isEditable()) {
      listener.loaded(this);
    }
  }

  void receive(Update update) throws ProtocolViolation {
    if (!isEditable()) {
      return;
    }
    List<Change> changes = update.changes();
    check(changes, update.version());
    LocalConversation target = document();
    target.prefetch(changes);
    WriterId own = writer.id();
    List<Op> unsent = writer.draft().movable(version);
    try {
      for (int i = 0; i < changes.size(); i++) {
        Change change = changes.get(i);
        if (change.isBy(own)) {
          target.confirmOwn(change.timeMillis(), writer.draft().confirm(change.number()));
        } else {
          target.applyRemote(change.author(), change.timeMillis(), change.ops(), unsent);
        }
      }
    } catch (IllegalArgumentException e) {
      diverged();
      return;
    }
    long before = version;
    version = update.version();
    hash = update.hash();
    writer.draft().move(unsent, version, hash);
    // Only now may listeners run: an edit needs a base hash, which only an update's end has.
    for (int i = 0; i < changes.size(); i++) {
      if (!changes.get(i).isBy(own)) {
        listener.changed(before + i + 1, changes.get(i));
      }
    }
    listener.updated(this);
  }

  private void leap(Leap leap) throws ProtocolViolation {
    Draft draft = writer.draft();
    if (leap.getAfter() != version
        || leap.getVersion() < version
        || leap.getNumber() < draft.confirmedNumber()
        || leap.getNumber() > draft.sealedNumber()) {
      throw new ProtocolViolation("%s cannot leap from version %d".formatted(id, leap.getAfter()));
    }
    try {
      document().leap(leap.getContent(), leap.getUnseenList(), draft.confirm(leap.getNumber()));
    } catch (IllegalArgumentException e) {
      diverged();
      return;
    }
    version = leap.getVersion();
    hash = leap.getHash();
    boolean lacked = listedThrough != null;
    listedThrough = null;
    listener.leapt(this);
    if (lacked) {
      listener.participantsLoaded(this);
    }
    listener.updated(this);
  }

  /** The document stands between two versions, so no node could continue it. */
  private void diverged() {
    unsubscribe();
    closed(Closed.Cause.DIVERGED);
  }

  /** Checks all that can be checked before the document changes. */
  private void check(List<Change> changes, long endVersion) throws ProtocolViolation {
    if (endVersion - changes.size() != version) {
      throw new ProtocolViolation(
          "%s is at version %d, but the update starts from %d"
              .formatted(id, version, endVersion - changes.size()));
    }
    long number = writer.draft().confirmedNumber();
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      if (change.isBy(writer.id())
          && (change.number() != ++number || number > writer.draft().sealedNumber())) {
        throw new ProtocolViolation(
            "%s holds our delta %d out of turn".formatted(id, change.number()));
      }
    }
  }

  /** Every subscription starts live, and the server speaks only when that changes. */
  private void answered() {
    resuming = false;
    if (!hasStatus) {
      setStatus(Status.getDefaultInstance());
    }
  }

  private void setStatus(Status next) {
    if (next.getState() != Status.State.LIVE
        || status.getState() != Status.State.LIVE
        || next.getHostsWordThrough() != status.getHostsWordThrough()
        || !next.getVouchedList().equals(status.getVouchedList())
        || !next.getGroupsList().equals(status.getGroupsList())) {
      status = next;
      listener.statusChanged(next);
    }
  }

  private void closed(Closed.Cause cause) {
    end();
    // A reload after a refusal does not tell the server that we once had it.
    boolean removed = cause == Closed.Cause.NOT_FOUND && version > 0;
    listener.closed(removed ? Closed.Cause.REMOVED : cause);
  }

  private void end() {
    state = State.CLOSED;
    dropPresence();
    client.forget(this);
  }

  private Presence presence() {
    if (presence == null) {
      presence = new Presence(client, this, writer, listener);
    }
    return presence;
  }

  private void dropPresence() {
    if (presence != null) {
      presence.clear();
      presence = null;
    }
  }

  private void checkEditable() {
    checkState(isEditable(), "%s is %s", id, state == State.CLOSED ? "closed" : "still loading");
  }

  private static Writer newWriter(Client client, String id, WriterListener listener) {
    return client.newWriter(id, new WriterId(client.address(), client.newId()), listener);
  }
}
