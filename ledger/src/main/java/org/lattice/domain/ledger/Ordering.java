package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.ErasureMark;
import org.lattice.document.Group;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.NoRoomException;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * One log entry's deltas for one hosted conversation: each gets the next version, or is refused.
 */
final class Ordering {
  /** From this one on, an unknown group gives no role, and no editor adds someone who is banned. */
  private static final int FORMAT_OF_STRICT_GROUPS = 7;

  /** After a stand-in, no hash can confirm a guess. */
  private static final ByteString PLAIN_SALT = ByteString.copyFrom(new byte[1]);

  private final Effects effects;
  private final Ledger ledger;
  private final ConversationCopy copy;

  /** Newly ordered versions that are not yet a segment of the copy. */
  private List<Version> ordered = new ArrayList<>(0);

  private long orderedBytes;

  /** What they are chained to, if the copy has only a stand-in for that. */
  private @Nullable ByteString afterHash;

  Ordering(Effects effects) {
    this.effects = effects;
    this.ledger = effects.ledger;
    this.copy = effects.copy;
  }

  void order(Order order) {
    Delta delta = Stored.delta(order.getDelta());
    if (effects.alreadyRefused(delta, order.getTimeMs())) {
      return;
    }
    Conversation document = ledger.documents().of(copy);
    if (delta.number() != document.lastNumber(delta.writer()) + 1) {
      return; // A repeat, or early: its sender tries again until the history shows it.
    }
    if (effects.format >= Restores.WHOLE_FORMAT && Blanks.isStandIn(document.hash())) {
      try {
        endSpan(document, order);
      } catch (Refusal refusal) {
        refuse(delta, refusal, order.getTimeMs());
        return;
      }
    }
    if (order.getErasesCount() > 0) {
      erase(document, delta, order);
      return;
    }
    Set<String> domainsBefore = document.domains();
    LevelWish wish = Raising.newWishIn(effects, document, delta);
    document.rebaseAsSecondRelease(effects.format == 2);
    document.limitGroups(order.getGroupsList());
    document.skipUnknownGroups(effects.format >= FORMAT_OF_STRICT_GROUPS);
    Entry entry;
    try {
      checkBase(document, delta);
      if (effects.format == 1) {
        entry = document.orderAsFirstRelease(delta, order.getTimeMs());
      } else {
        if (!order.getRepeated()) {
          checkAccounts(document, delta);
          checkBans(document, delta);
        }
        if (effects.format >= 3) {
          checkDomains(document, delta);
          checkRoleChanges(document, delta);
        }
        if (effects.format >= 5
            && Declining.is(delta)
            && document.role(delta.writer().author()) != null) {
          Declining.check(ledger.histories(), copy, ordered, delta);
        }
        if (wish != null && Raising.comesBefore(document, delta)) {
          Levels.checkBeforeRaising(document, delta);
          Raising.check(ledger, document, delta, wish);
          raise(document, order);
        } else if (wish != null && (mayInvite(document, delta) || isMember(document, delta))) {
          Raising.check(ledger, document, delta, wish);
        }
        entry = orderWithinMemory(document, delta, order);
      }
    } catch (Refusal refusal) {
      refuse(delta, refusal, order.getTimeMs());
      return;
    } finally {
      document.limitGroups(null);
      document.skipUnknownGroups(false);
    }
    effects.noteRecency(order.getRecency());
    add(document, entry, order.hasProof() ? order.getProof() : null, domainsBefore);
    if (wish != null && wish.level() > document.level()) {
      raise(document, order);
    } else if (document.level() > Levels.FIRST) {
      Raising.reviewInvited(effects, delta);
    }
  }

  /** The leader has judged who asked. Every member must be able to follow the mark. */
  private void erase(Conversation document, Delta salt, Order order) {
    List<Long> messages = order.getErasesList();
    document.rebaseAsSecondRelease(false);
    try {
      if (messages.stream().anyMatch(id -> document.message(id) == null)) {
        throw new Refusal(Refusal.NO_MESSAGE, "There is no such message.");
      }
      int before = order.getClearsSaltKey() ? 3 : 2;
      var _ = ErasureMark.after(document, messages, document.version() + before);
      if (document.level() < Levels.SECOND) {
        if (!order.getRepeated()) {
          Raising.check(ledger, document, salt, new LevelWish(Levels.SECOND, false));
        }
        raise(document, order);
      }
      if (order.getClearsSaltKey()) {
        addOwn(document, ErasureMark.clearing(document), order);
      }
      addOwn(document, salt, order);
      addOwn(document, ErasureMark.mark(document, ErasureMark.fitting(document, messages)), order);
      effects.noteRecency(order.getRecency());
    } catch (Refusal refusal) {
      refuse(salt, refusal, order.getTimeMs());
    }
  }

  /**
   * A recovery has ended on a former member's blank versions. Followers let only a mark come after
   * those, and its salt and raise must be blank too.
   */
  private void endSpan(Conversation document, Order order) throws Refusal {
    document.rebaseAsSecondRelease(false);
    if (document.level() < Levels.SECOND) {
      addBlank(document, Levels.raise(document), order);
      Raising.review(effects, document.participants().keySet());
    }
    long writer = Limits.MAX_INTEGER - document.version();
    addBlank(document, ErasureMark.salt(document, writer, PLAIN_SALT), order);
    afterHash = document.hash();
    addOwn(document, ErasureMark.mark(document, List.of()), order);
  }

  private void addBlank(Conversation document, Delta delta, Order order) throws Refusal {
    Entry blank =
        Blanks.of(document.order(delta, order.getTimeMs(), order.getKeyTimeMs()), _ -> false);
    add(
        document,
        new Version(document.version(), blank, blank.hashAfter(copy.hash()), null),
        document.domains());
    closeSegment();
  }

  private void addOwn(Conversation document, Delta delta, Order order) throws Refusal {
    Entry entry = document.order(delta, order.getTimeMs(), order.getKeyTimeMs());
    add(document, entry, null, document.domains());
  }

  /** It is next to its wish, so no domain can be invited between the check and the raise. */
  private void raise(Conversation document, Order order) {
    try {
      addOwn(document, Levels.raise(document), order);
      Raising.review(effects, document.participants().keySet());
    } catch (Refusal _) {
      // The conversation is at a limit on versions or writers, and stays at its level.
    }
  }

  private void add(
      Conversation document, Entry entry, @Nullable Proof proof, Set<String> domainsBefore) {
    add(document, new Version(document.version(), entry, document.hash(), proof), domainsBefore);
  }

  private void add(Conversation document, Version version, Set<String> domainsBefore) {
    ordered.add(version);
    copy.lastHashes.add(version.number(), version.hash());
    if (effects.format >= 3 && Restores.lieBetween(copy.freshIndex, effects.index)) {
      copy.freshVersion = version.number();
      copy.freshIndex = effects.index;
    }
    orderedBytes += version.entry().bytes().size();
    if (copy.members.lagBehind(document, domainsBefore)) {
      updateMembers(document);
    }
    if (version.endsSegment() || Segment.isFull(ordered.size(), orderedBytes)) {
      closeSegment();
    }
  }

  /** The leader gives the limit, so that nodes of different sizes decide alike. */
  private static Entry orderWithinMemory(Conversation document, Delta delta, Order order)
      throws Refusal {
    document.limitBulk(order.getMostBulk() == 0 ? Long.MAX_VALUE : order.getMostBulk());
    try {
      return document.order(delta, order.getTimeMs(), order.getKeyTimeMs());
    } catch (NoRoomException _) {
      throw new Refusal(Refusal.TOO_LARGE, Refusals.HOST_IS_FULL);
    } finally {
      document.limitBulk(Long.MAX_VALUE);
    }
  }

  private void checkBase(Conversation document, Delta delta) throws Refusal {
    long base = delta.baseVersion();
    boolean lost = ErasedHashes.mayBeOnLostBranch(effects, document, delta);
    // Some nodes may have made an erased version blank, and others not yet.
    if (!delta.isBlank()
        && !lost
        && (copy.lastHashes.has(base, delta.baseHash()) || document.erased().covers(base))) {
      return;
    }
    boolean outsider = document.version() > 0 && document.mostRole(delta.writer().author()) == null;
    if (outsider || base > document.version()) {
      return; // The document refuses both, and an outsider learns nothing about its hashes.
    }
    ByteString hash =
        base > copy.version
            ? ordered.get((int) (base - copy.version - 1)).hash()
            : ledger.histories().hashAt(copy, base);
    if (lost || !hash.equals(delta.baseHash())) {
      throw new Refusal(Refusal.BAD_BASE, "the base hash is not that of version " + base);
    }
  }

  private void checkAccounts(Conversation document, Delta delta) throws Refusal {
    for (int i = 0; i < delta.ops().size(); i++) {
      if (delta.ops().get(i) instanceof Op.SetParticipant set && copy.isLocal(set.address())) {
        if (Group.is(set.address())) {
          if (mayInvite(document, delta) || triesToTakeOver(document, delta)) {
            checkGroup(document, set.address(), delta.writer().author());
          }
        } else if (mayInvite(document, delta)
            && !ledger.invitations().existedBefore(set.address(), effects.index)) {
          throw new Refusal(Refusal.UNKNOWN_ACCOUNT, "There is no account " + set.address() + ".");
        }
      }
    }
  }

  private void checkBans(Conversation document, Delta delta) throws Refusal {
    for (int i = 0; i < delta.ops().size(); i++) {
      if (delta.ops().get(i) instanceof Op.SetParticipant set
          && effects.format >= FORMAT_OF_STRICT_GROUPS
          && Controls.isBanned(document, set.address())
          && document.role(set.address()) == null
          && document.role(delta.writer().author()) == Role.EDITOR
          && !triesToTakeOver(document, delta)) {
        throw new Refusal(
            Refusal.FORBIDDEN, set.address() + " is banned, so only an owner can add them.");
      }
    }
  }

  private void checkGroup(Conversation document, String group, String inviter) throws Refusal {
    if (document.role(group) == null) {
      GroupInviters.check(ledger, group, inviter);
    }
  }

  private void checkDomains(Conversation document, Delta delta) throws Refusal {
    if (copy.members.count() + delta.ops().size() <= Members.MOST || !mayInvite(document, delta)) {
      return;
    }
    Set<String> added = new HashSet<>();
    for (Op op : delta.ops()) {
      if (op instanceof Op.SetParticipant set) {
        added.add(Names.domainOf(set.address()));
      }
    }
    added.removeIf(copy.members.domains()::contains);
    if (!added.isEmpty() && copy.members.count() + added.size() > Members.MOST) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          "A conversation may have had participants of at most " + Members.MOST + " domains.");
    }
  }

  private void checkRoleChanges(Conversation document, Delta delta) throws Refusal {
    if (delta.ops().contains(RoleChangeMark.OP) && mayInvite(document, delta)) {
      RoleChangeMark.check(document, delta);
    }
  }

  /** The document refuses anyone else, who so learns nothing about accounts. */
  private boolean mayInvite(Conversation document, Delta delta) {
    Role role = document.role(delta.writer().author());
    return document.version() == 0
        ? delta.creates() && copy.isLocal(delta.writer().author())
        : role == Role.EDITOR || role == Role.OWNER;
  }

  /** A reader who does so may invite in the same delta. */
  private static boolean triesToTakeOver(Conversation document, Delta delta) {
    String author = delta.writer().author();
    return document.role(author) != null
        && delta.ops().contains(new Op.SetParticipant(author, Role.OWNER));
  }

  private static boolean isMember(Conversation document, Delta delta) {
    String author = delta.writer().author();
    return document.role(author) == null && document.mostRole(author) != null;
  }

  private void refuse(Delta delta, Refusal cause, long timeMillis) {
    effects.touch();
    ledger.refusals().record(copy, Refusals.refusal(copy, delta, cause.code(), cause.getMessage()));
    effects.alreadyRefused(delta, timeMillis);
  }

  private void updateMembers(Conversation document) {
    Set<String> known = copy.members.domains();
    for (String domain : document.domains()) {
      if (!known.contains(domain)) {
        ledger.meet(domain);
      }
    }
    copy.members = ledger.cache().share(copy.members.after(document));
  }

  void closeSegment() {
    if (!ordered.isEmpty()) {
      effects.extend(
          new Segment(copy.id(), requireNonNullElse(afterHash, copy.hash()), ordered, null), true);
      afterHash = null;
      ordered = new ArrayList<>(0);
      orderedBytes = 0;
    }
  }

  /** Our key signed this segment. If it does not replay, that key was in other hands. */
  boolean recover(Segment segment) {
    if (segment.endsAtRaise() && DomainLevels.own(effects.format) == Levels.FIRST) {
      return false; // As at a sibling of the release before. It fits once the upgrade is finished.
    }
    Members members = copy.members;
    Conversation document = ledger.documents().of(copy);
    try {
      for (Version version : segment.versions()) {
        Set<String> domainsBefore = document.domains();
        ledger.documents().replay(copy, document, segment.prefix(version.number()));
        if (copy.members.lagBehind(document, domainsBefore)) {
          updateMembers(document);
        }
      }
      return true;
    } catch (BadHistoryException e) {
      copy.members = members;
      copy.lastHashes.clear();
      copy.document = null;
      return false;
    }
  }
}
