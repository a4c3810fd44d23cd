package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * Where in the log each of this domain's accounts was created and each of its addresses invited. An
 * invitation counts only for an account that came before it.
 *
 * <p>In a store that release 0.4.0 or an earlier one left, these rows may be ahead of the log.
 * Comparing indexes gives the same answer all the same. Rows from release 0.1.0 have no index, and
 * count as 0.
 */
public final class Invitations {
  private static final byte CREATED = Keys.CREATED.of()[0];
  private static final byte DECLINED = Keys.DECLINED.of()[0];
  private static final byte AWAITED = Keys.AWAITED.of()[0];

  private final Store store;

  Invitations(Store store) {
    this.store = store;
  }

  /** To be logged with a new account. The ledger adds the index. */
  public static Row created(String name) {
    return Stored.put(Keys.CREATED.of(name), Stored.wrap(Keys.NOTHING));
  }

  /** To be logged by a domain's first leader, and by the first after a restore. */
  public static Row began(long wallMillis) {
    return Stored.put(Keys.BEGAN.of(), Stored.wrap(Longs.toByteArray(wallMillis)));
  }

  /** Accounts from before this time may have been lost. 0 for a store of an earlier release. */
  public long beganMillis() {
    return beganMillis(store);
  }

  public static long beganMillis(Store store) {
    byte[] row = store.get(Keys.BEGAN.of());
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** The value to store for a logged row. */
  static byte[] dated(Row row, long index) {
    return row.getKey().byteAt(0) == CREATED || row.getKey().byteAt(0) == FileRows.ENDED
        ? Longs.toByteArray(index)
        : row.getValue().toByteArray();
  }

  /** What is true of one of this domain's addresses in a conversation that lists it. */
  public Standing standing(String address, String conversation) {
    boolean unmeant =
        Group.is(address)
            ? !GroupRows.isLetIn(store, conversation, address)
            : predatesAccount(address, conversation);
    return unmeant ? Standing.UNKNOWN : standing(address);
  }

  /** What an invitation of one of this domain's addresses would meet. */
  public Standing standing(String address) {
    if (Group.is(address)) {
      return GroupRows.exists(store, address) ? Standing.PRESENT : Standing.UNKNOWN;
    }
    AccountRow row = account(address);
    if (row == null) {
      return Standing.UNKNOWN;
    }
    return row.getDisabled() && row.getLock().isEmpty() ? Standing.DISABLED : Standing.PRESENT;
  }

  /** Nobody knows how a locked account stands, so nothing may be stated of it. */
  public boolean isLocked(String address) {
    AccountRow row = account(address);
    return row != null && !row.getLock().isEmpty();
  }

  private @Nullable AccountRow account(String address) {
    byte[] row = store.get(Keys.ACCOUNT.of(name(address)));
    return row == null ? null : Stored.parse(AccountRow.parser(), row);
  }

  /** Whether the address was last invited before its account was created. */
  public boolean predatesAccount(String address, String conversation) {
    long created = createdIndex(address);
    byte[] invited = created == 0 ? null : store.get(Keys.INBOX.of(address, conversation));
    return invited != null && index(invited) <= created;
  }

  boolean isDeclined(String address, String conversation) {
    return Blocks.declinedAt(store, conversation, address) != 0;
  }

  /** Whether it is declined, and the account may have written there all the same. */
  public boolean isDeclinedAfterTakingPart(String address, String conversation) {
    return isDeclined(address, conversation)
        && (MentionRows.addedAgain(store, address, conversation) != 0
            || Blocks.wasDeclinedInHindsight(store, conversation, address));
  }

  boolean wasInvited(String address, String conversation) {
    return store.get(Keys.INBOX.of(address, conversation)) != null;
  }

  boolean wasInvitedBefore(String address, String conversation, long index) {
    byte[] row = store.get(Keys.INBOX.of(address, conversation));
    return row != null && index(row) < index;
  }

  /** The entry of the log that brought its last invitation, or 0. */
  public long invitedIndex(String address, String conversation) {
    byte[] row = store.get(Keys.INBOX.of(address, conversation));
    return row == null ? 0 : index(row);
  }

  boolean existedBefore(String address, long index) {
    return account(address) != null && createdIndex(address) < index;
  }

  /** Notes the invitation of one of this domain's addresses. */
  void invite(Store.Batch batch, String address, String conversation, long index) {
    if (standing(address, conversation) != Standing.PRESENT || createdIndex(address) >= index) {
      review(batch, address, conversation, index);
    }
    batch.put(Keys.INBOX.of(address, conversation), Longs.toByteArray(index));
  }

  /**
   * Comes after a segment's invitations have been noted. History that comes back after a restore
   * gives them later places than they had, and than accounts that were added again meanwhile. What
   * this server stated before the restore shows which of them met no account. For an account that
   * the backup has, the rows know better.
   */
  void recall(String domain, ConversationCopy copy, Segment segment, int format, long index) {
    // What a restored domain has stated since is in its outbox, so it needs no host's clock.
    boolean byOutbox = format >= 5 && Restores.lieBetween(0, index);
    Map<String, Long> places = new HashMap<>();
    for (Version version : segment.versions()) {
      Delta delta = version.entry().delta();
      boolean forgotten =
          delta.writer().author().equals(Names.serverOf(domain))
              && (byOutbox || version.entry().timeMillis() < beganMillis())
              && copy.outbox.find(delta.writer(), delta.number()) == null;
      for (Op op : version.entry().ops()) {
        if (op instanceof Op.SetParticipant set) {
          places.remove(set.address());
        } else if (forgotten
            && op instanceof Op.SetStanding set
            && Names.isAt(set.address(), domain)) {
          places.put(set.address(), set.standing() == Standing.UNKNOWN ? 0 : index);
        }
      }
    }
    if (!places.isEmpty()) {
      Store.Batch batch = new Store.Batch();
      places
          .keySet()
          .removeIf(address -> !wasInvited(address, copy.id()) || isFromBackup(address, index));
      copy.unbarred.removeAll(places.keySet());
      places.forEach(
          (address, place) ->
              batch.put(Keys.INBOX.of(address, copy.id()), Longs.toByteArray(place)));
      store.write(batch);
    }
  }

  /**
   * The statement that bars an address may come back long after its invitation. So one from before
   * a restore counts, for an account that was added since, only once the copy is current. So does
   * one that is dated after {@code latestMillis}, since its host's clock was wrong.
   */
  void awaitRest(ConversationCopy copy, Segment segment, long index, long latestMillis) {
    if (copy.hosted() || !Restores.lieBetween(0, index)) {
      return;
    }
    Store.Batch batch = new Store.Batch();
    for (Version version : segment.versions()) {
      for (Op op : version.entry().ops()) {
        if (op instanceof Op.SetParticipant(String address, Role _)
            && copy.isLocal(address)
            && existedBefore(address, index)
            && !isFromBackup(address, index)) {
          long millis = version.entry().timeMillis();
          if (millis < beganMillis() || millis > latestMillis) {
            batch.put(Keys.AWAITED.of(copy.id(), address), Keys.NOTHING);
            review(batch, address, copy.id(), index);
            copy.unbarred.remove(address);
          } else {
            batch.delete(Keys.AWAITED.of(copy.id(), address));
          }
        }
      }
    }
    store.write(batch);
  }

  /** Whether it is too early to say if the address's invitation counts. */
  public boolean isAwaited(String address, String conversation) {
    return store.get(Keys.AWAITED.of(conversation, address)) != null;
  }

  /** Whether it is declined by a block that the leader may yet find to have been lifted then. */
  public boolean isBeingJudged(String address, String conversation) {
    byte[] invited =
        Blocks.wasDeclinedInHindsight(store, conversation, address)
            ? store.get(Keys.INBOX.of(address, conversation))
            : null;
    return invited != null
        && store.get(Keys.REVIEW.of(index(invited), conversation, address)) != null;
  }

  /** To be logged once the copy has all that its host had. */
  public static Row arrived(String address, String conversation) {
    return Stored.delete(Keys.AWAITED.of(conversation, address));
  }

  /** Visits the address and the conversation of each invitation that the command lets count. */
  public static void forEachArrived(Command command, BiConsumer<String, String> visitor) {
    for (Row row : command.getRows().getRowsList()) {
      if (row.getKey().byteAt(0) == AWAITED || row.getKey().byteAt(0) == DECLINED) {
        byte[] key = row.getKey().toByteArray();
        visitor.accept(Keys.name(key, Keys.afterName(key, 1)), Keys.name(key, 1));
      }
    }
  }

  private boolean isFromBackup(String address, long index) {
    return existedBefore(address, index) && Restores.lieBetween(createdIndex(address), index);
  }

  /** Has the leader compare what the history states of an address with what is true. */
  static void review(Store.Batch batch, String address, String conversation, long index) {
    batch.put(Keys.REVIEW.of(index, conversation, address), Keys.NOTHING);
  }

  private long createdIndex(String address) {
    byte[] row = store.get(Keys.CREATED.of(name(address)));
    return row == null ? 0 : index(row);
  }

  private static long index(byte[] row) {
    return row.length == 0 ? 0 : Longs.fromByteArray(row);
  }

  private static String name(String address) {
    return address.substring(0, address.indexOf('@'));
  }
}
