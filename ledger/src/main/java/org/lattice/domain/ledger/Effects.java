package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Longs;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.lattice.document.Controls;
import org.lattice.document.Delta;
import org.lattice.document.ErasureMark;
import org.lattice.document.Group;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Retention;
import org.lattice.document.Standing;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto;

/** What any command of one log entry may do to its conversation. */
final class Effects {
  final Ledger ledger;
  final ConversationCopy copy;
  final long index;

  /** Of the log entry, which is decided by the rules of the release that wrote it. */
  final int format;

  private final long entryMillis;
  private boolean hasDeclined;
  private boolean hasRemoved;

  Effects(Ledger ledger, ConversationCopy copy, long index, Round round) {
    this.ledger = ledger;
    this.copy = copy;
    this.index = index;
    this.format = round.getFormat();
    this.entryMillis = round.getTimeMs();
  }

  boolean alreadyRefused(Delta delta, long timeMillis) {
    FederationProto.Refusal refusal = ledger.refusals().covering(copy, delta);
    if (refusal == null) {
      return false;
    }
    if (copy.isLocal(refusal.getAuthor())) {
      keep(delta, refusal, timeMillis);
    }
    announce(listener -> listener.refused(copy, refusal));
    return true;
  }

  void keep(Delta delta, FederationProto.Refusal refusal, long timeMillis) {
    touch();
    if (format < 3) {
      ledger.refusals().keepText(copy, delta, refusal.getReason(), timeMillis);
    } else {
      ledger.refusals().keepFirst(copy, delta, refusal.getReason(), timeMillis);
    }
    if (format >= 5) {
      ledger.refusals().keepHeir(copy, delta);
    }
  }

  void noteRecency(long recency) {
    copy.recency = Math.max(copy.recency, recency);
  }

  /** {@code orderedNow} is false for history that came from another domain. */
  void extend(Segment segment, boolean orderedNow) {
    touch();
    if (format >= 3 || copy.hosted()) {
      // Earlier releases gave out a followed version's bare number, even after a restore.
      ledger.cache().restores().extending(copy);
    }
    ledger.cache().append(copy, segment);
    copy.changedIndex = index;
    Set<String> localsBefore = copy.locals;
    if (!segment.outline().messagesOnly()) {
      updateLocals(segment, orderedNow);
      if (copy.erasureMark != 0 && copy.hosted()) {
        new MessageErasing(this).noteMembers();
      }
    }
    if (format >= 4 && segment.outline().mentions()) {
      MentionRows.note(this, segment, localsBefore);
      FileRows.note(ledger.store(), copy, segment);
      if (format >= Newcomers.FIRST_FORMAT) {
        FileRows.noteNamings(ledger.store(), segment);
      }
    }
    announce(listener -> listener.appended(copy, segment));
  }

  private void updateLocals(Segment segment, boolean orderedNow) {
    Set<String> locals = null;
    Store.Batch rows = new Store.Batch();
    boolean reviews = false;
    for (Version version : segment.versions()) {
      if (format >= Newcomers.FIRST_FORMAT) {
        ledger.newcomers().noteChoice(copy.id(), version, orderedNow);
      }
      if (format >= Erasures.FIRST_FORMAT && ErasureMark.is(version.entry().delta())) {
        new MessageErasing(this).open(version.number());
      }
      for (Op op : version.entry().ops()) {
        if (op instanceof Op.SetParticipant set && copy.isLocal(set.address())) {
          locals = locals != null ? locals : new TreeSet<>(copy.locals);
          // Only history that will fail its check can pass the limit.
          if (locals.size() < Limits.PARTICIPANTS) {
            if (format >= Newcomers.FIRST_FORMAT && joins(set.address(), locals)) {
              Newcomers.noteJoining(rows, copy.id(), set.address(), version);
            }
            if (Group.is(set.address())) {
              ledger
                  .groups()
                  .noteInvitation(copy, version, set.address(), locals.contains(set.address()));
              Invitations.review(rows, set.address(), copy.id(), index);
            } else if (isUnwanted(version, set.address())) {
              byte[] row =
                  Blocks.declined(
                      version.number(),
                      firstInHindsight(version, set.address(), orderedNow),
                      firstArrival(set.address()));
              decline(rows, row, set.address(), locals.contains(set.address()));
            } else {
              forgetDecline(rows, set.address());
            }
            if (locals.add(set.address()) && format >= 4 && wasInvitedBefore(set.address())) {
              rows.put(
                  Keys.ADDED_AGAIN.of(set.address(), copy.id()),
                  Longs.toByteArray(version.number()));
            }
            ledger.invitations().invite(rows, set.address(), copy.id(), index);
          }
        } else if (op instanceof Op.RemoveParticipant remove && copy.isLocal(remove.address())) {
          locals = locals != null ? locals : new TreeSet<>(copy.locals);
          locals.remove(remove.address());
          hasRemoved = true;
          if (format >= 5 && wasNeverShown(version, remove.address())) {
            rows.delete(Keys.INBOX.of(remove.address(), copy.id()));
          }
          forgetDecline(rows, remove.address());
        } else if (op instanceof Op.SetParticipant set && isUndeliverable(set.address())) {
          Invitations.review(rows, set.address(), copy.id(), index);
          reviews = true;
        } else if (op instanceof Op.SetStanding set && copy.isLocal(set.address())) {
          // It may have been out of date by the time that the host took it.
          Invitations.review(rows, set.address(), copy.id(), index);
          reviews = true;
        } else if (format >= 5
            && op instanceof Op.SetStanding set
            && set.standing() != Standing.PRESENT
            && !requireNonNullElse(locals, copy.locals).isEmpty()) {
          // If that was the last owner, this domain's disabled editors must be stated too.
          Invitations.review(
              rows, requireNonNullElse(locals, copy.locals).iterator().next(), copy.id(), index);
          reviews = true;
        } else if (op instanceof Op.SetAttribute set && set.key().equals(Retention.KEY)) {
          ledger.erasures().noteRetention(copy, Retention.days(set.value()));
        } else if (op instanceof Op.SetAttribute set && set.key().equals(PrivateReplies.PARENT)) {
          noteReply(set.value());
        } else if (op instanceof Op.SetAttribute set) {
          String banned = Controls.bannedBy(set);
          if (banned != null && copy.isLocal(banned)) {
            ledger.groups().noteBan(copy, version, banned, !set.value().isEmpty());
          }
        }
        if (format >= 5 && rows.size() > 0) {
          ledger.store().write(rows); // The next operation goes by them.
          rows = new Store.Batch();
        }
      }
    }
    if (locals != null || reviews) {
      ledger.store().write(rows);
    }
    if (locals != null) {
      copy.locals = ImmutableSortedSet.copyOf(locals);
      ledger.cache().weigh(copy);
      ledger.meet(copy.host());
    }
  }

  /** Whether setting its role lets an account in, be it listed already. */
  private boolean joins(String address, Set<String> locals) {
    return !locals.contains(address)
        || (Group.is(address) && !GroupRows.isLetIn(ledger.store(), copy.id(), address))
        || ledger.invitations().predatesAccount(address, copy.id())
        || ledger.invitations().isDeclined(address, copy.id());
  }

  /** A store that release 0.4.0 left may have this entry's row, or a later one's, already. */
  private boolean wasInvitedBefore(String address) {
    return ledger
        .invitations()
        .wasInvitedBefore(address, copy.id(), hasRemoved ? index + 1 : index);
  }

  /** History that comes back after a restore may end before its block has been judged. */
  private boolean wasNeverShown(Version removal, String address) {
    return ledger.invitations().isDeclined(address, copy.id())
        && MentionRows.addedAgain(ledger.store(), address, copy.id()) == 0
        && (!Blocks.wasDeclinedInHindsight(ledger.store(), copy.id(), address)
            || Declining.is(removal.entry().delta())
            || removal.entry().timeMillis() >= ledger.invitations().beganMillis());
  }

  private boolean isUnwanted(Version version, String address) {
    long millis = format < 5 ? entryMillis : Long.MAX_VALUE;
    // Nobody chose an heir, so being named one is no new invitation.
    return Blocks.bars(ledger.store(), address, version.writer().author(), millis)
        || (format >= 5
            && ledger.invitations().isDeclined(address, copy.id())
            && address.equals(Departures.heirOf(version.entry().delta())));
  }

  /** The invitation, if it may have been accepted under blocks that a restore has lost. Or 0. */
  private long firstInHindsight(Version version, String address, boolean orderedNow) {
    if (Blocks.wasDeclinedInHindsight(ledger.store(), copy.id(), address)) {
      return Blocks.firstDeclinedAt(ledger.store(), copy.id(), address);
    }
    boolean mayHaveReturned = !orderedNow && (copy.hosted() || Restores.lieBetween(0, index));
    return format >= 5 && mayHaveReturned ? version.number() : 0;
  }

  private long firstArrival(String address) {
    return Blocks.wasDeclinedInHindsight(ledger.store(), copy.id(), address)
        ? Blocks.firstArrivedAt(ledger.store(), copy.id(), address)
        : index;
  }

  /** A change of role by someone who is blocked neither declines nor undoes that. */
  private void decline(Store.Batch rows, byte[] row, String address, boolean wasIn) {
    if (!wasIn
        || ledger.invitations().predatesAccount(address, copy.id())
        // The host may refuse a departure that is based on an earlier version.
        || (format >= 5 && ledger.invitations().isDeclined(address, copy.id()))) {
      rows.put(Keys.DECLINED.of(copy.id(), address), row);
      Invitations.review(rows, address, copy.id(), index);
      copy.unbarred.remove(address);
      hasDeclined = true;
    }
  }

  private void forgetDecline(Store.Batch rows, String address) {
    if (hasDeclined || ledger.invitations().isDeclined(address, copy.id())) {
      rows.delete(Keys.DECLINED.of(copy.id(), address));
    }
  }

  private boolean isUndeliverable(String address) {
    return copy.hosted() && !ledger.trusts(Names.domainOf(address));
  }

  private void noteReply(String parent) {
    String conversation = PrivateReplies.conversationIn(parent);
    if (conversation != null) {
      byte[] key = Keys.REPLY.of(conversation, copy.id());
      ledger.store().write(new Store.Batch().put(key, Keys.NOTHING));
    }
  }

  void touch() {
    ledger.cache().touch(copy, index);
  }

  void announce(Consumer<Ledger.Listener> event) {
    ledger.announce(copy, event);
  }
}
