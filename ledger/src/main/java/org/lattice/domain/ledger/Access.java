package org.lattice.domain.ledger;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.platform.Store;

/** What this domain knows of its own accounts' right to a conversation, beyond the document. */
public final class Access {
  /** Until this format is active, a server shows all its participants the whole history. */
  public static final int FORMAT_THAT_HIDES = Newcomers.FIRST_FORMAT;

  private final Store store;
  private final Invitations invitations;
  private final Newcomers newcomers;
  private final GroupAccess groups;

  Access(Store store, Invitations invitations, Newcomers newcomers, GroupAccess groups) {
    this.store = store;
    this.groups = groups;
    this.invitations = invitations;
    this.newcomers = newcomers;
  }

  /**
   * Whether the account may read the conversation. A departure leaves the outbox before the
   * document has it, so a document that lags counts only for those still listed.
   */
  public boolean admits(ConversationCopy copy, Conversation document, String address) {
    return role(copy, document, address) != null;
  }

  /** Null unless it {@link #admits} the account. One that is listed gets nothing by its groups. */
  public @Nullable Role role(ConversationCopy copy, Conversation document, String address) {
    Role own = document.role(address);
    boolean listed = copy.locals.contains(address);
    if (copy.isErased() || (listed && (isLeaving(copy, address) || isBarred(copy, address)))) {
      return null;
    }
    if (own != null && (listed || document.version() >= copy.version)) {
      return listed || !(isLeaving(copy, address) || isBarred(copy, address)) ? own : null;
    }
    return groups.of(copy, address).stream()
        .filter(_ -> !Controls.isBanned(document, address))
        .flatMap(group -> Stream.ofNullable(document.role(group)))
        .max(Role::compareTo)
        .orElse(null);
  }

  /** For an account that is admitted. */
  public boolean isInInbox(ConversationCopy copy, String address) {
    return !copy.hasGroups()
        || copy.locals.contains(address)
        || !groups.of(copy, address).stream().allMatch(Group::isOpen)
        || GroupRows.hasJoined(store, address, copy.id());
  }

  /** Whether the account can find it by browsing, and join it. */
  public boolean isOpenTo(ConversationCopy copy, String address) {
    return groups.of(copy, address).stream().anyMatch(Group::isOpen);
  }

  /**
   * Tests whether an account may be told of a change that concerns one of the conversation's
   * groups, be that the group's removal.
   */
  public Predicate<String> hearsThrough(ConversationCopy copy, String group) {
    Predicate<String> blocks = GroupRows.blockers(store, copy.id(), group);
    return address ->
        groups.isMember(group, address) && !groups.isBanned(copy, address) && !blocks.test(address);
  }

  /** Whether one who is or was in the group may be told a conversation's id. It loads no copy. */
  public boolean mayKnowThrough(String conversation, String group, String address) {
    return GroupRows.isLetIn(store, conversation, group)
        && !GroupRows.blockers(store, conversation, group).test(address);
  }

  /** The first of a private reply's people who does not take part in its parent. */
  public Optional<String> outsider(
      ConversationCopy copy, Conversation parent, List<String> people) {
    return PrivateReplies.outsider(
        people,
        parent,
        person ->
            copy.isLocal(person)
                ? admits(copy, parent, person)
                : Group.roleOf(parent, person, List.of()) != null
                    || (parent.authors().contains(person) && parent.mostRole(person) != null));
  }

  /**
   * The first version whose document an admitted account may read. It may read the changes after
   * that one. No earlier document or change may reach it, by any call.
   */
  public long readsFrom(ConversationCopy copy, String address) {
    return Math.max(followsFrom(copy, address), copy.hiddenBefore());
  }

  private long followsFrom(ConversationCopy copy, String address) {
    List<String> through = groups.of(copy, address);
    long from =
        through.isEmpty() || copy.locals.contains(address)
            ? startOf(copy, address)
            : Long.MAX_VALUE;
    for (String group : through) {
      from = Math.min(from, startOf(copy, group));
    }
    return from;
  }

  private long startOf(ConversationCopy copy, String address) {
    long joined = newcomers.joinedAt(copy, address);
    boolean all =
        joined == 0 || newcomers.isShared(copy) || newcomers.isIntact(copy, address, joined);
    return all ? 0 : joined;
  }

  /**
   * As {@link #readsFrom}, but for text that is still to be made blank. It reads one row for most.
   */
  public boolean mayRead(ConversationCopy copy, String address, long version) {
    return (!copy.hasGroups() && version >= newcomers.joinedAt(copy, address))
        || version >= followsFrom(copy, address);
  }

  /** Whether people may read what was deleted before they were added. */
  public boolean sharesHistory(ConversationCopy copy) {
    return newcomers.isShared(copy);
  }

  /** Whether the account seems to be admitted. Only the checked document can say that it is. */
  public boolean lists(ConversationCopy copy, String address) {
    return copy.locals.contains(address)
        ? !isLeaving(copy, address) && !isBarred(copy, address)
        : !groups.of(copy, address).isEmpty();
  }

  /** Whether the account ever took part. Nothing that another is told may depend on the copy. */
  public boolean wasInvited(ConversationCopy copy, String address) {
    return !copy.isErased() && tookPart(copy, address);
  }

  /** The same, but it stays true of an erased conversation. */
  public boolean tookPart(ConversationCopy copy, String address) {
    return copy.locals.contains(address)
        ? !isBarred(copy, address)
        : groups.wasMember(copy, address)
            || (invitations.wasInvited(address, copy.id()) && !isBarred(copy, address));
  }

  /**
   * Whether the invitation is declined, or was meant for someone else, being older than the
   * account, or may be.
   */
  public boolean isBarred(ConversationCopy copy, String address) {
    if (copy.unbarred.contains(address)) {
      return false;
    }
    boolean barred =
        invitations.predatesAccount(address, copy.id())
            || invitations.isAwaited(address, copy.id())
            || invitations.isDeclined(address, copy.id());
    // An address without an account is barred as soon as it gets one.
    if (!barred
        && copy.locals.contains(address)
        && invitations.standing(address) != Standing.UNKNOWN) {
      copy.unbarred.add(address);
    }
    return barred && (copy.locals.contains(address) || groups.of(copy, address).isEmpty());
  }

  /**
   * Whether the account is kept out, but may have written here before a block, or before a restore
   * lost it or its place in a group.
   */
  public static boolean mayBeLost(Ledger ledger, ConversationCopy copy, String address) {
    if (copy.version == 0 || copy.isErased()) {
      return false;
    }
    if (!ledger.access().isBarred(copy, address)) {
      return ledger.cache().restores().any()
          && ledger.groups().hadNamed(copy)
          && !ledger.access().wasInvited(copy, address);
    }
    long beganMillis = ledger.invitations().beganMillis();
    return ledger.cache().restores().any()
        || ledger.invitations().isDeclinedAfterTakingPart(address, copy.id())
        || beganMillis == 0
        || ledger.histories().after(copy, 0).entries().getFirst().timeMillis() < beganMillis;
  }

  /** Whether the account's departure is in the outbox. */
  public static boolean isLeaving(ConversationCopy copy, String address) {
    for (WriterId writer : copy.outbox.writers()) {
      if (writer.author().equals(address) && isLeaving(copy, writer)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether that is the server's, which the host refuses if another has added the account since.
   */
  public static boolean isDeclining(ConversationCopy copy, String address) {
    return copy.stop() == null
        && copy.outbox.writers().stream()
            .filter(writer -> writer.author().equals(address))
            .map(writer -> copy.outbox.find(writer, 1))
            .anyMatch(first -> first != null && Declining.is(first));
  }

  /** Whether the last that the outbox holds of a writer is its author's departure. */
  public static boolean isLeaving(ConversationCopy copy, WriterId writer) {
    Delta last = copy.outbox.find(writer, copy.outbox.lastNumber(writer));
    return last != null
        && last.ops().getLast() instanceof Op.RemoveParticipant removal
        && removal.address().equals(writer.author());
  }
}
