package org.lattice.document;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A delta that is being checked and rebased, and is not yet applied. Dropping a draft leaves the
 * conversation as it was; {@link #commit} cannot fail.
 *
 * <p>An operation counts what the ones before it inserted, so edits go into forks of their
 * messages. The last operation has nothing after it and waits for the commit, so a keystroke copies
 * nothing.
 */
final class Draft {
  private final Conversation conversation;
  private final Delta delta;
  private final long timeMillis;
  private final Writers.Writer writer;
  private final Stamp stamp;
  private List<Op> staged = List.of();

  // A keystroke needs none of these three.
  private @Nullable RoleChanges roles;
  private @Nullable Map<Long, Message> added;
  private @Nullable Map<Long, ItemTree> forks;

  private final Budget budget = new Budget();
  private final @Nullable ErasedMessages erased;
  private final StagedAttributes attributes;
  private Totals totals;

  /** Null once the author has left. */
  private @Nullable Role authorRole;

  Draft(Conversation conversation, Delta delta, long timeMillis) throws Refusal {
    this.conversation = conversation;
    this.delta = delta;
    this.timeMillis = timeMillis;
    this.writer = conversation.writers.get(delta.writer());
    this.authorRole = admit(conversation, delta, writer);
    checkSequence();
    this.erased = ErasureMark.is(delta) ? ErasureMark.check(conversation, delta) : null;
    int head = (int) conversation.version();
    View view = conversation.writers.takeView(writer, (int) delta.baseVersion(), head);
    if (delta.ops().size() > 1) {
      view.startRemembering();
    }
    if (conversation.misplaces()) {
      view.startMisplacing();
    }
    this.stamp = new Stamp(head + 1, writer.index, view);
    this.attributes = new StagedAttributes(conversation.attributes);
    this.totals = conversation.totals;
  }

  /** Checks the delta's operations, and returns them as they apply to the head. */
  List<Op> rebase() throws Refusal {
    checkAllButLevel();
    checkLevel();
    return staged;
  }

  void checkAllButLevel() throws Refusal {
    staged = stageAll(delta.ops(), stamp.view());
  }

  /** In place of {@link #rebase}, for operations that count the head's items already. */
  void takeAsRebased(List<Op> ops) throws Refusal {
    staged = stageAll(ops, new View(stamp.version(), View.NO_WRITER));
    checkLevel();
  }

  /** How many writers the conversation had before this delta's. */
  int earlierWriters() {
    return writer.index;
  }

  /** Comes first, and tells a stranger nothing: not even whether the conversation exists. */
  private static Role admit(Conversation conversation, Delta delta, Writers.Writer writer)
      throws Refusal {
    String author = delta.writer().author();
    Role role = writer.role(author, conversation.participants);
    role = role != null ? role : conversation.roleAsMember(author);
    if (role != null) {
      return role;
    }
    if (Statement.admits(conversation, author)) {
      Statement.check(conversation, delta);
      return ErasureMark.is(delta) ? Role.OWNER : Role.EDITOR; // No lock stops an erasure.
    }
    if (conversation.version() == 0
        && !Names.isServer(author)
        && Names.domainOf(author).equals(Names.hostOf(conversation.id()))
        && delta.ops().getFirst().equals(new Op.SetParticipant(author, Role.OWNER))) {
      return Role.OWNER;
    }
    throw Refusal.notParticipant();
  }

  private void checkSequence() throws Refusal {
    if (delta.number() != writer.number + 1
        || !(delta.follows(writer.link) || conversation.erased().covers(writer.version))) {
      throw new Refusal(
          Refusal.BAD_SEQUENCE,
          "Delta " + delta.number() + " does not follow its writer's delta " + writer.number + ".");
    }
    if (delta.baseVersion() > conversation.version()) {
      throw new Refusal(Refusal.BAD_BASE, "The delta is based on a version that does not exist.");
    }
    if (delta.baseVersion() < writer.base) {
      throw new Refusal(Refusal.BAD_BASE, "The delta's base is older than its writer's last one.");
    }
    Budget.check(conversation.version() + 1, Limits.VERSIONS, "versions of a conversation");
    WriterLimit.check(conversation, delta, writer);
  }

  private List<Op> stageAll(List<Op> ops, View view) throws Refusal {
    if (ops.size() == 1) {
      return List.of(stage(ops.getFirst(), view, true));
    }
    Op[] all = new Op[ops.size()];
    for (int i = 0; i < all.length; i++) {
      all[i] = stage(ops.get(i), view, i + 1 == all.length);
    }
    return List.of(all);
  }

  private Op stage(Op op, View view, boolean isLast) throws Refusal {
    if (authorRole == null) {
      throw Refusal.notParticipant();
    }
    if (authorRole == Role.READER
        && !(op instanceof Op.SetParticipant || op instanceof Op.RemoveParticipant)) {
      throw onlyReads();
    }
    switch (op) {
      case Op.Edit edit -> {
        checkChange(authorRole, edit.message(), edit);
        return stageEdit(edit, view, isLast);
      }
      case Op.AddMessage add -> stageMessage(add);
      case Op.DeleteMessage delete -> checkChange(authorRole, message(delete.id()).id, null);
      case Op.SetParticipant set -> stageRole(authorRole, set.address(), set.role());
      case Op.RemoveParticipant remove -> stageRole(authorRole, remove.address(), null);
      case Op.SetStanding _ -> {
        if (!Names.isServer(delta.writer().author())) {
          throw new Refusal(Refusal.FORBIDDEN, "Only a server may set a standing.");
        }
      }
      case Op.SetAttribute set -> {
        if (authorRole != Role.OWNER) {
          Controls.checkSetting(attributes, authorRole, set);
        }
        attributes.set(set);
      }
    }
    return op;
  }

  private void checkChange(Role role, long message, Op.@Nullable Edit edit) throws Refusal {
    if (conversation.level > Levels.FIRST && role != Role.OWNER) {
      Controls.checkChange(attributes, delta.writer().author(), role, message(message).info, edit);
    }
  }

  private void checkLevel() throws Refusal {
    if (Levels.toRead(delta.ops()) > conversation.level) {
      throw new Refusal(
          Refusal.OUTDATED,
          conversation.version() == 0
              ? "Create the conversation first. Then add contributors, groups and controls."
              : "The conversation's rule level has no contributors, groups or controls.");
    }
  }

  private void stageRole(Role actor, String address, @Nullable Role role) throws Refusal {
    if (roles == null) {
      if (conversation.version() > 0 && conversation.role(delta.writer().author()) == null) {
        throw new Refusal(
            Refusal.FORBIDDEN,
            "You take part through a group, and so cannot leave, or add, change or remove people.");
      }
      roles = new RoleChanges(conversation.participants);
    }
    boolean restricted = Controls.restricts(attributes, Restriction.INVITE);
    roles.set(delta.writer().author(), actor, address, role, restricted);
    authorRole = roles.role(delta.writer().author());
  }

  private void stageMessage(Op.AddMessage add) throws Refusal {
    if (find(add.id()) != null) {
      throw new Refusal(Refusal.DUPLICATE_MESSAGE, "Message " + add.id() + " exists already.");
    }
    Message message =
        new Message(
            new MessageInfo(add.id(), add.parent(), delta.writer().author(), timeMillis, false));
    message.depth = add.parent() == 0 ? 1 : message(add.parent()).depth + 1;
    Budget.check(message.depth, Limits.REPLY_DEPTH, "levels of replies");
    Budget.check(totals.messages() + 1L, Limits.MESSAGES, "messages in a conversation");
    Budget.checkGrowth(totals, Limits.MESSAGE_WEIGHT);
    checkRoom(totals.plusMessage());
    totals = totals.plusMessage();
    if (added == null) {
      added = new HashMap<>();
    }
    added.put(add.id(), message);
  }

  private Op.Edit stageEdit(Op.Edit edit, View view, boolean isLast) throws Refusal {
    ItemTree fork = forks == null ? null : forks.get(edit.message());
    ItemTree items = fork == null ? message(edit.message()).items : fork;
    Op.Edit result = items.rebase(edit, view, ItemTree.Side.LEFT);
    if (result == null) {
      throw new Refusal(
          Refusal.DOES_NOT_FIT, "An edit runs past the end of message " + edit.message() + ".");
    }
    Totals grown = budget.charge(result, items, totals);
    checkRoom(grown);
    checkRoomInMessage(items, result, grown);
    if (!isLast) {
      if (forks == null) {
        forks = new HashMap<>();
      }
      apply(result, forks.computeIfAbsent(edit.message(), _ -> items.fork()));
    }
    return result;
  }

  private void checkRoom(Totals grown) {
    if (grown.bulk() > totals.bulk() && !conversation.hasRoomFor(grown)) {
      throw new NoRoomException(conversation.id());
    }
  }

  /** A message is unpacked whole, with a style for each run of its formatted characters. */
  private void checkRoomInMessage(ItemTree items, Op.Edit edit, Totals grown) {
    long moreWeight = grown.attributeWeight() - totals.attributeWeight();
    long most = conversation.mostStyles();
    if (moreWeight > 0
        && items.size() + grown.items() - totals.items() > most
        && (items.attributeWeight() + moreWeight) / Limits.ATTRIBUTE_WEIGHT > most
        && items.mayPassRuns(most, edit)) {
      throw new NoRoomException(conversation.id());
    }
  }

  void commit() {
    for (int i = 0; i < staged.size(); i++) {
      Op op = staged.get(i);
      if (op instanceof Op.AddMessage add) {
        Message message = requireNonNull(find(add.id()));
        conversation.place(conversation.messageCount(), message);
        conversation.count(message);
      } else if (op instanceof Op.SetStanding set) {
        conversation.participants.setStanding(set.address(), set.standing());
      } else if (op instanceof Op.DeleteMessage delete) {
        conversation.get(delete.id()).markDeleted();
        conversation.changed(delete.id(), delta.writer().author(), timeMillis);
      } else if (op instanceof Op.Edit edit && Authorship.counts(edit)) {
        conversation.changed(edit.message(), delta.writer().author(), timeMillis);
      }
    }
    if (forks != null) {
      forks.forEach((id, fork) -> conversation.get(id).replaceItems(fork));
    }
    if (staged.getLast() instanceof Op.Edit edit) {
      apply(edit, conversation.get(edit.message()).items);
    }
    if (roles != null) {
      roles.commit();
    }
    if (Levels.isRaise(delta)) {
      conversation.level++;
    }
    if (erased != null) {
      conversation.writers.erased = erased;
    }
    conversation.attributes = attributes.result();
    conversation.totals = totals;
    conversation.writers.advance(writer, delta, stamp);
  }

  private void apply(Op.Edit edit, ItemTree items) {
    int size = items.size();
    long weight = items.attributeWeight();
    items.apply(edit, stamp);
    totals = totals.plus(items.size() - size, items.attributeWeight() - weight);
  }

  private @Nullable Message find(long id) {
    Message message = conversation.find(id);
    return message == null && added != null ? added.get(id) : message;
  }

  private Message message(long id) throws Refusal {
    Message message = find(id);
    if (message == null) {
      throw noMessage(id);
    }
    return message;
  }

  static Refusal noMessage(long id) {
    return new Refusal(Refusal.NO_MESSAGE, "There is no message " + id + ".");
  }

  static Refusal onlyReads() {
    return new Refusal(Refusal.FORBIDDEN, "You may only read this conversation.");
  }
}
