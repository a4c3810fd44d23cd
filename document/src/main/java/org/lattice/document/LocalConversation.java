package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.proto.DocumentProto;

/**
 * The client's document: the host's at some version, plus one writer's unsaved operations.
 *
 * <p>Each editing method applies an operation and returns it. Put the operations into deltas in
 * that order, each based on the version that was current when it was made. Then pass every version
 * in order to {@link #applyRemote}, or to {@link #confirmOwn} if it is this writer's. Roles and
 * limits are left to the host. An edit that throws has changed nothing.
 *
 * <p>Own items and formats are stamped with a count of own operations, and all others with 0. What
 * the host has is then a {@link View} based on the count of saved operations, so saving a delta
 * clears its marks without touching them.
 */
public final class LocalConversation extends Document {
  /** With this many unsaved operations, remembered counts repay their upkeep. */
  private static final int BACKLOG_OPS = 32;

  private final String author;

  /** Whom this writer has given a role. It spares a long list of invitations a search for each. */
  private final Set<String> everSet = new HashSet<>(0);

  private SavedRoles savedRoles = new SavedRoles(List.of());
  private final Deque<Op> unsaved = new ArrayDeque<>(0);
  private Attributes savedAttributes = Attributes.NONE;
  private int savedMessages;
  private int level = Levels.FIRST;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the reads.
  private int prefetched;

  /** The stamp of other people's changes. Its view is what the host has. */
  private Stamp remote = remoteStamp(0);

  private LocalConversation(String author) {
    Valid.address(author);
    this.author = author;
  }

  /** Version 0. To create the conversation, first make the author its owner. */
  public static LocalConversation empty(String author) {
    return new LocalConversation(author);
  }

  /** Starts from a snapshot's {@link #content}, all of which is checked now. */
  public static LocalConversation load(String author, ByteString content)
      throws MalformedException {
    LocalConversation local = new LocalConversation(author);
    CanonicalReader in = new CanonicalReader(content.toByteArray());
    try {
      in.skipAll(DocumentProto.Content.PARTICIPANTS_FIELD_NUMBER);
      in.skipAll(DocumentProto.Content.ATTRIBUTES_FIELD_NUMBER);
      local.loadSettings(DocumentProto.Content.parseFrom(content.substring(0, in.position())));
      while (in.has(DocumentProto.Content.MESSAGES_FIELD_NUMBER)) {
        local.loadMessage(in);
      }
      local.level = Levels.ofField((int) in.integer(DocumentProto.Content.LEVEL_FIELD_NUMBER));
      in.leave(in.limit());
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new MalformedException("content", e);
    }
    return local;
  }

  /** Adds participants that the snapshot left out, as they are at the version that it holds. */
  public void addParticipants(List<DocumentProto.Participant> participants) {
    for (DocumentProto.Participant participant : participants) {
      savedRoles.put(participant.getAddress(), Ops.role(participant.getRoleValue()));
    }
  }

  private void loadSettings(DocumentProto.Content in) {
    savedRoles = new SavedRoles(in.getParticipantsList());
    savedAttributes = Ops.attributes(in.getAttributesList());
  }

  private void loadMessage(CanonicalReader in) {
    int outer = in.enter();
    MessageInfo info =
        new MessageInfo(
            in.integer(DocumentProto.Message.ID_FIELD_NUMBER),
            in.integer(DocumentProto.Message.PARENT_FIELD_NUMBER),
            in.text(DocumentProto.Message.AUTHOR_FIELD_NUMBER),
            in.integer(DocumentProto.Message.TIME_MS_FIELD_NUMBER),
            in.integer(DocumentProto.Message.DELETED_FIELD_NUMBER) != 0);
    checkArgument(find(info.id()) == null, "message %s appears twice", info.id());
    place(savedMessages++, new Message(info, EncodedItems.read(in)));
    in.leave(outer);
  }

  public Op.Edit insert(long message, int position, String text) {
    return insert(message, position, text, Attributes.NONE);
  }

  /** Inserts directly after the visible item on the left. */
  public Op.Edit insert(long message, int position, String text, Attributes attributes) {
    return edit(message, List.of(new VisibleEdit.Splice(position, 0, text, attributes)));
  }

  public Op.Edit delete(long message, int position, int count) {
    return edit(message, List.of(VisibleEdit.delete(position, count)));
  }

  public Op.Edit format(long message, int position, int count, Attributes attributes) {
    return edit(message, List.of(new VisibleEdit.Format(position, count, attributes)));
  }

  /**
   * Makes several changes to one message.
   *
   * @throws IndexOutOfBoundsException if one is outside the text
   * @throws IllegalArgumentException if they are out of order, invalid or all empty
   */
  public Op.Edit edit(long message, List<VisibleEdit> edits) {
    return own(VisibleEdits.toEdit(message, edits, get(message).items::afterLive));
  }

  /** Adds an empty message with a random id. The parent is 0 at the top level. */
  public Op addMessage(long id, long parent) {
    return own(new Op.AddMessage(id, parent));
  }

  /** Flags a message and deletes the text that is visible now. Put both in one delta. */
  public List<Op> deleteMessage(long id) {
    Op flag = own(new Op.DeleteMessage(id));
    return length(id) == 0 ? List.of(flag) : List.of(flag, delete(id, 0, length(id)));
  }

  public Op setParticipant(String address, Role role) {
    return own(new Op.SetParticipant(address, role));
  }

  public String author() {
    return author;
  }

  /** Whether the address takes part, and is not this writer's own. */
  public boolean listsAnother(String address) {
    return !address.equals(author)
        && (savedRoles.get(address) != null || everSet.contains(address))
        && role(address) != null;
  }

  public Op removeParticipant(String address) {
    return own(new Op.RemoveParticipant(address));
  }

  /** An empty value removes the attribute. */
  public Op setAttribute(String key, String value) {
    return own(new Op.SetAttribute(key, value));
  }

  private <T extends Op> T own(T op) {
    applyOwn(op);
    return op;
  }

  /** Applies an operation of this writer that was made elsewhere, such as a stored unsaved one. */
  public void applyOwn(Op op) {
    switch (op) {
      case Op.Edit edit -> {
        int version = Math.addExact(remote.view().base(), unsaved.size() + 1);
        View everything = new View(version, View.NO_WRITER);
        applyEdit(edit, everything, new Stamp(version, 0, remote.view()));
      }
      case Op.AddMessage add -> {
        checkArgument(find(add.id()) == null, "message %s exists already", add.id());
        checkArgument(add.parent() == 0 || find(add.parent()) != null, "there is no such parent");
        place(
            messageCount(), new Message(new MessageInfo(add.id(), add.parent(), author, 0, false)));
      }
      case Op.DeleteMessage delete -> get(delete.id()).markDeleted();
      case Op.SetParticipant set -> everSet.add(set.address());
      case Op.RemoveParticipant _, Op.SetAttribute _ -> {
        // Readers lay these over the saved state.
      }
      case Op.SetStanding _ -> throw new IllegalArgumentException("only a server sets a standing");
    }
    unsaved.add(op);
  }

  /** Optional: makes these changes quicker to apply, if they are the next. */
  public void prefetch(List<Change> changes) {
    if (changes.size() >= Prefetch.LEAST_CHANGES) {
      prefetched = Prefetch.of(byId(), changes);
    }
  }

  /**
   * Applies the next version, which another writer made.
   *
   * @param ops as the host rebased them
   * @throws IllegalArgumentException if they do not fit; load a snapshot then
   */
  public void applyRemote(String author, long timeMillis, List<Op> ops) {
    applyRemote(author, timeMillis, ops, List.of());
  }

  /**
   * The same, and moves operations that are not in a delta yet on to that version.
   *
   * @param unsent the last of the unsaved operations, in order; they are changed in place
   */
  public void applyRemote(String author, long timeMillis, List<Op> ops, List<Op> unsent) {
    if (unsaved.size() >= BACKLOG_OPS) {
      remote.view().startRemembering();
    }
    for (int i = 0; i < ops.size(); i++) {
      Op op = ops.get(i);
      if (op instanceof Op.Edit edit) {
        Op.Edit local = applyEdit(edit, remote.view(), remote);
        if (!unsent.isEmpty()) {
          UnsentOps.follow(unsent, local);
        }
      } else {
        save(op, author, timeMillis);
      }
    }
    if (Levels.isRaise(author, ops)) {
      level++;
    }
  }

  /**
   * Applies the next version, which is this writer's oldest unsaved delta. Call it when that
   * version's turn comes, not on an acknowledgement, which may overtake earlier versions.
   */
  public void confirmOwn(long timeMillis, int opCount) {
    checkArgument(
        opCount > 0 && opCount <= unsaved.size(),
        "cannot confirm %s of %s unsaved operations",
        opCount,
        unsaved.size());
    for (int i = 0; i < opCount; i++) {
      save(unsaved.remove(), author, timeMillis);
    }
    remote = remoteStamp(remote.view().base() + opCount);
  }

  /**
   * Moves to a later version at once, with the same result as applying each version in turn.
   *
   * @param content the host's at that version
   * @param unseen as {@link Leap#unseen} gives it
   * @param opCount how many of the unsaved operations that version holds
   * @throws IllegalArgumentException if it does not fit; load a snapshot then
   */
  public void leap(ByteString content, List<DocumentProto.Unseen> unseen, int opCount) {
    checkArgument(opCount <= unsaved.size(), "a leap holds operations that were never made");
    DocumentProto.Content in;
    try {
      in = DocumentProto.Content.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a leap's content is malformed", e);
    }
    for (int i = 0; i < opCount; i++) {
      unsaved.remove();
    }
    remote = remoteStamp(remote.view().base() + opCount);
    loadSettings(in);
    level = Levels.ofField(in.getLevel());
    Map<Long, DocumentProto.Unseen> byMessage =
        Maps.uniqueIndex(unseen, DocumentProto.Unseen::getMessage);
    for (int i = 0; i < in.getMessagesCount(); i++) {
      DocumentProto.Message target = in.getMessages(i);
      if (i == savedMessages) {
        save(
            new Op.AddMessage(target.getId(), target.getParent()),
            target.getAuthor(),
            target.getTimeMs());
      }
      land(target, byMessage.get(target.getId()));
    }
  }

  private void land(DocumentProto.Message target, DocumentProto.@Nullable Unseen unseen) {
    Message message = get(target.getId());
    if (target.getDeleted()) {
      message.markDeleted();
    }
    if (unseen != null && unseen.getCountsCount() > 0) {
      applyEdit(Landing.inserts(target, unseen), remote.view(), remote);
    }
    Landing.settle(message.items, target, remote);
  }

  private static Stamp remoteStamp(int savedOps) {
    return new Stamp(0, 0, new View(savedOps, View.NO_WRITER));
  }

  /** Returns the edit as it counts all items. */
  private Op.Edit applyEdit(Op.Edit edit, View counted, Stamp stamp) {
    Message message = get(edit.message());
    Op.Edit local = message.items.rebase(edit, counted, ItemTree.Side.RIGHT);
    if (local == null) {
      throw new IllegalArgumentException("an edit runs past the end of message " + edit.message());
    }
    message.items.apply(local, stamp);
    message.moveAnchors(local);
    return local;
  }

  /** Takes in what the host's order means for everything but items. */
  private void save(Op op, String opAuthor, long timeMillis) {
    switch (op) {
      case Op.Edit _, Op.SetStanding _ -> {}
      case Op.AddMessage add -> {
        Message message = find(add.id());
        boolean deleted = message != null && message.info.deleted();
        MessageInfo info = new MessageInfo(add.id(), add.parent(), opAuthor, timeMillis, deleted);
        if (message == null) {
          message = new Message(info);
        } else {
          checkArgument(savedMessages < messageCount(), "message %s exists already", add.id());
          message.info = info;
        }
        place(savedMessages++, message);
      }
      case Op.DeleteMessage delete -> get(delete.id()).markDeleted();
      case Op.SetParticipant set -> savedRoles.put(set.address(), set.role());
      case Op.RemoveParticipant remove -> savedRoles.remove(remove.address());
      case Op.SetAttribute _ -> savedAttributes = changeAttributes(savedAttributes, op);
    }
  }

  private static void changeRoles(Map<String, Role> roles, Op op) {
    if (op instanceof Op.SetParticipant set) {
      roles.put(set.address(), set.role());
    } else if (op instanceof Op.RemoveParticipant remove) {
      roles.remove(remove.address());
    }
  }

  private static Attributes changeAttributes(Attributes attributes, Op op) {
    return op instanceof Op.SetAttribute set
        ? attributes.with(Attributes.of(set.key(), set.value()))
        : attributes;
  }

  public int unsavedOps() {
    return unsaved.size();
  }

  /**
   * The text that unsaved operations inserted and that is still there, with a line break between
   * separate pieces. After a refusal, keep it for the user and load a new snapshot: deleted text is
   * gone from this document, so it cannot roll back.
   */
  public String unsavedText() {
    StringBuilder text = new StringBuilder();
    for (int m = 0; m < messageCount(); m++) {
      boolean adjoins = false;
      for (Leaf leaf : get(messageId(m)).items.leaves()) {
        for (int i = 0; i < leaf.size; i++) {
          if (leaf.item(i) >= 0) {
            boolean isUnsaved = leaf.version(i) > remote.view().base();
            if (isUnsaved) {
              text.append(adjoins || text.isEmpty() ? "" : "\n").appendCodePoint(leaf.item(i));
            }
            adjoins = isUnsaved;
          }
        }
      }
    }
    return text.toString();
  }

  /** A cursor at a visible position. */
  public Anchor anchor(long message, int position) {
    Message found = get(message);
    return new Anchor(found, Anchor.itemPositionOf(found, position));
  }

  /** A cursor from the server, whose position counts all items of the last applied version. */
  public Anchor remoteAnchor(long message, int itemPosition) {
    Message found = get(message);
    int local = found.items.locate(remote.view(), 0, Math.max(itemPosition, 0));
    return new Anchor(found, local == View.NOT_FOUND ? found.items.size() : local);
  }

  @Override
  public Map<String, Role> participants() {
    Map<String, Role> roles =
        unsaved.isEmpty() ? savedRoles.all() : new TreeMap<>(savedRoles.all());
    unsaved.forEach(op -> changeRoles(roles, op));
    return Collections.unmodifiableMap(roles);
  }

  @Override
  public @Nullable Role role(String address) {
    for (Op op : unsaved.reversed()) {
      if (op instanceof Op.SetParticipant set && set.address().equals(address)) {
        return set.role();
      } else if (op instanceof Op.RemoveParticipant remove && remove.address().equals(address)) {
        return null;
      }
    }
    return savedRoles.get(address);
  }

  @Override
  public int level() {
    return level;
  }

  @Override
  Attributes ownAttributes() {
    Attributes attributes = savedAttributes;
    for (Op op : unsaved) {
      attributes = changeAttributes(attributes, op);
    }
    return attributes;
  }
}
