package org.lattice.domain.account;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.platform.Store;

/**
 * Writes to accounts and tokens, which take effect together, and only if what was read for them is
 * still so. Otherwise the later of two changes to an account could undo the other, and bring back
 * tokens that it ended. Reads do not see the change's own writes.
 */
public final class AccountChange {
  /** An operator can make any number of tokens, and a change must fit a log entry. */
  private static final int MOST_SWEPT = 10_000;

  private final Store store;
  private final long nowMillis;
  private final AccountRows guarded;
  private final Map<ByteString, Row> expected = new LinkedHashMap<>();
  private final List<Row> rows = new ArrayList<>();
  private final Set<String> restated = new LinkedHashSet<>();
  private boolean endsTokens;
  private boolean creates;
  private boolean shardsMayLag;
  private boolean alone;

  public AccountChange(Store store, long nowMillis) {
    this.store = store;
    this.nowMillis = nowMillis;
    this.guarded = new AccountRows(store, this::read);
  }

  /** The change depends on each single row that is read through these. */
  public AccountRows guarded() {
    return guarded;
  }

  /** The change depends on nothing that is read through these. */
  public AccountRows unguarded() {
    return new AccountRows(store);
  }

  /** Those that the domain descends from, oldest first, and then its own. */
  public List<Long> epochs() {
    return Epochs.withOwn(store);
  }

  /** Creates the account, or replaces its row. A new generation ends its tokens. */
  public void put(String name, AccountRow.Builder row) {
    AccountRow found = guarded.find(name);
    AccountRow old = requireNonNullElse(found, AccountRow.getDefaultInstance());
    boolean newGeneration = row.getGeneration() != old.getGeneration();
    boolean newLock = !row.getLock().equals(old.getLock());
    boolean newStanding = newLock || row.getDisabled() != old.getDisabled();
    boolean changed =
        newGeneration || newStanding || !row.getPasswordHash().equals(old.getPasswordHash());
    row.setChangedMs(changed ? Math.max(nowMillis, old.getChangedMs() + 1) : old.getChangedMs());
    write(Stored.put(Keys.ACCOUNT.of(name), row.build().toByteString()));
    endsTokens |= newGeneration;

    if (found == null) {
      write(Invitations.created(name));
      creates = true;
    } else if (newStanding) {
      restated.add(name);
    }
    index(name, found, row.build());
  }

  /** Writes the root's rows that follow from an account's. Null is for no account. */
  public void index(String name, @Nullable AccountRow before, @Nullable AccountRow now) {
    AccountRow old = requireNonNullElse(before, AccountRow.getDefaultInstance());
    AccountRow row = requireNonNullElse(now, AccountRow.getDefaultInstance());
    if (row.hasIdentity() && !row.getIdentity().equals(old.getIdentity())) {
      write(Links.row(row.getIdentity(), name));
    }
    if (!row.getLeftAs().isEmpty() && !row.getLeftAs().equals(old.getLeftAs())) {
      write(Links.row(Links.withoutIssuer(row.getLeftAs()), name));
    }
    if (!old.getResource().isEmpty() && !old.getResource().equals(row.getResource())) {
      Resources.USERS.remove(this, old.getResource());
    }
    NameWords.ACCOUNTS.update(
        this, name, NameWords.textOf(name, before), NameWords.textOf(name, now));
    if (!row.getLock().equals(old.getLock())) {
      write(row.getLock().isEmpty() ? Doubts.settled(name) : Doubts.row(name, row.getLock()));
    }
  }

  /** The token is valid while its account has that generation. */
  public void grant(ByteString key, String label, long generation) {
    grant(key, label, generation, 0);
  }

  /** The same, until a time, unless that is 0. */
  public void grant(ByteString key, String label, long generation, long expiresMillis) {
    TokenRow.Builder token = TokenRow.newBuilder().setLabel(label).setCreatedMs(nowMillis);
    regrant(key, token.setExpiresMs(expiresMillis), generation);
    if (expiresMillis != 0) {
      write(Expiries.ofToken(key, expiresMillis, /* traced= */ false));
    }
  }

  /** The same, within limits. */
  public void grant(ByteString key, String label, long generation, TokenLimits limits) {
    TokenRow.Builder token = limits.toRow(nowMillis).setLabel(label).setCreatedMs(nowMillis);
    regrant(key, token, generation);
    if (token.getExpiresMs() != 0) {
      write(Expiries.ofToken(key, token.getExpiresMs(), /* traced= */ true));
    }
  }

  /** A token that is valid already keeps its push subscription. */
  private void regrant(ByteString key, TokenRow.Builder token, long generation) {
    TokenRow known = guarded.token(key);
    if (known != null && known.hasPush() && known.getGeneration() == generation) {
      token.setPush(known.getPush());
    }
    putToken(key, token, generation);
  }

  /** Nothing grants the token again. */
  public void end(ByteString key) {
    takeAway(key, ByteString.EMPTY);
  }

  /** The token may be granted again, while its account has that generation. */
  public void suspend(ByteString key, long generation) {
    takeAway(key, Stored.wrap(Longs.toByteArray(generation)));
  }

  /** Lets a valid or suspended token outlast its generation. One that was ended stays so. */
  public void carryOver(ByteString key, long generation) {
    TokenRow token = guarded.token(key);
    byte[] trace = token == null ? guarded.trace(key) : null;
    if (token != null && token.getGeneration() < generation) {
      putToken(key, token.toBuilder(), generation);
    } else if (trace != null
        && trace.length > 0
        && (trace.length < Long.BYTES || Longs.fromByteArray(trace) < generation)) {
      suspend(key, generation);
    }
  }

  /** Deletes some of an account's tokens of earlier generations, which are invalid already. */
  public void sweep(String name) {
    long generation = unguarded().get(name).getGeneration();
    unguarded().tokens(name).entrySet().stream()
        .filter(token -> token.getValue().getGeneration() < generation)
        .limit(MOST_SWEPT)
        .forEach(token -> end(token.getKey()));
  }

  /** The change counts as made only once no earlier leader can still admit a token. */
  public void awaitEarlierLeaders() {
    endsTokens = true;
  }

  public boolean awaitsEarlierLeaders() {
    return endsTokens;
  }

  /** For a new token, which a shard asks about before it refuses one, and what no shard acts on. */
  public void letShardsLag() {
    shardsMayLag = true;
  }

  /**
   * Whether it counts as made only once every shard has it. Even one that alters nothing does,
   * since it may be the repeat of one that failed while it waited for that.
   */
  public boolean awaitsEveryShard() {
    return !shardsMayLag || endsTokens || creates;
  }

  public void awaitNoOtherShard() {
    alone = true;
  }

  public boolean awaitsNoOtherShard() {
    return alone;
  }

  /** The accounts whose standing the change alters. */
  public Set<String> restated() {
    return restated;
  }

  /** A row of another table that the change depends on. */
  public byte @Nullable [] read(byte[] key) {
    Row row =
        expected.computeIfAbsent(
            Stored.wrap(key),
            _ -> {
              byte[] value = store.get(key);
              return value == null ? Stored.delete(key) : Stored.put(key, Stored.wrap(value));
            });
    return row.hasValue() ? row.getValue().toByteArray() : null;
  }

  /** A row of another table, to be written with the change. */
  public void write(Row row) {
    rows.add(row);
  }

  public Command command() {
    return Stored.write(rows).toBuilder().addAllExpected(expected.values()).build();
  }

  public void putToken(ByteString key, TokenRow.Builder token, long generation) {
    write(Stored.put(key.toByteArray(), token.setGeneration(generation).build().toByteString()));
  }

  private void takeAway(ByteString key, ByteString trace) {
    write(Stored.delete(key.toByteArray()));
    write(Stored.put(Tokens.traceKey(key), trace));
  }
}
