package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import org.lattice.document.Standing;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/**
 * Where in the log each of this domain's accounts was created and each of its addresses invited. An
 * invitation counts only for an account that came before it.
 *
 * <p>These rows are written at once, so after a restart they may be ahead of the log. Comparing
 * indexes gives the same answer all the same. Rows from release 0.1.0 have no index, and count as
 * 0.
 */
public final class Invitations {
  private static final byte CREATED = Keys.CREATED.of()[0];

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
    return beganMillis(store::get);
  }

  public static long beganMillis(Tokens.Rows rows) {
    byte[] row = rows.get(Keys.BEGAN.of());
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** The value to store for a logged row. */
  static byte[] dated(Row row, long index) {
    return row.getKey().byteAt(0) == CREATED
        ? Longs.toByteArray(index)
        : row.getValue().toByteArray();
  }

  /** What is true of one of this domain's addresses in a conversation that lists it. */
  public Standing standing(String address, String conversation) {
    return predatesAccount(address, conversation) ? Standing.UNKNOWN : standing(address);
  }

  /** What an invitation of one of this domain's addresses would meet. */
  public Standing standing(String address) {
    byte[] row = store.get(Keys.ACCOUNT.of(name(address)));
    if (row == null) {
      return Standing.UNKNOWN;
    }
    return Stored.parse(AccountRow.parser(), row).getDisabled()
        ? Standing.DISABLED
        : Standing.PRESENT;
  }

  /** Whether the address was last invited before its account was created. */
  public boolean predatesAccount(String address, String conversation) {
    long created = createdIndex(address);
    byte[] invited = created == 0 ? null : store.get(Keys.INBOX.of(address, conversation));
    return invited != null && index(invited) <= created;
  }

  boolean wasInvited(String address, String conversation) {
    return store.get(Keys.INBOX.of(address, conversation)) != null;
  }

  boolean existedBefore(String address, long index) {
    return existedBefore(store, address, index);
  }

  public static boolean existedBefore(Store store, String address, long index) {
    return store.get(Keys.ACCOUNT.of(name(address))) != null
        && new Invitations(store).createdIndex(address) < index;
  }

  /** Notes the invitation of one of this domain's addresses. */
  void invite(Store.Batch batch, String address, String conversation, long index) {
    if (standing(address, conversation) != Standing.PRESENT || createdIndex(address) >= index) {
      review(batch, address, conversation, index);
    }
    batch.put(Keys.INBOX.of(address, conversation), Longs.toByteArray(index));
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
