package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * What hosts have vouched for, and which conversations rely on it. It is stored beside the history,
 * and the keyring knows nothing of it.
 */
public final class Vouchings {
  private static final byte VOUCHED_TABLE = Keys.VOUCHED.of()[0];

  private final Store store;
  private final Trust trust;

  /** Most domains have none, which saves a search of the store at each open. Null if unknown. */
  private @Nullable Boolean anyReliance;

  /** A conversation that holds entries signed with a key which only its host vouches for. */
  public record Reliance(String conversation, String domain, ByteString signer) {
    public static Reliance of(byte[] key) {
      String conversation = Keys.name(key, 1);
      String domain = Keys.name(key, Keys.VOUCHED.of(conversation).length);
      return new Reliance(
          conversation,
          domain,
          ByteString.copyFrom(key, key.length - Signer.ID_BYTES, Signer.ID_BYTES));
    }

    byte[] key() {
      return Keys.VOUCHED.of(conversation, domain, signer);
    }
  }

  Vouchings(Store store, Trust trust) {
    this.store = store;
    this.trust = trust;
  }

  /** The conversation that a logged row says relies on a vouching, if the row is of that kind. */
  public static @Nullable String reliant(Row row) {
    return row.getKey().byteAt(0) == VOUCHED_TABLE
        ? Keys.name(row.getKey().toByteArray(), 1)
        : null;
  }

  /**
   * The domains that have written in the conversation, and have no root here but the host's word.
   */
  public List<String> domains(ConversationCopy copy) {
    if (copy.hosted() || !anyReliance()) {
      return List.of();
    }
    if (copy.vouched == null) {
      copy.vouched = Stored.names(store, Keys.VOUCHED.of(copy.id())).stream().distinct().toList();
    }
    return copy.vouched.isEmpty()
        ? copy.vouched
        : copy.vouched.stream().filter(domain -> !trust.domains().contains(domain)).toList();
  }

  /** A row for the conversation is about to be written or deleted. */
  void changing(ConversationCopy copy) {
    copy.vouched = null;
    anyReliance = true;
  }

  private boolean anyReliance() {
    if (anyReliance == null) {
      anyReliance = false;
      store.scan(
          Keys.VOUCHED.of(),
          Keys.end(Keys.VOUCHED.of()),
          (_, _) -> {
            anyReliance = true;
            return false;
          });
    }
    return anyReliance;
  }

  /** The host's word for the signer, if this conversation relies on it. */
  public @Nullable Vouching reliedOn(ConversationCopy copy, Signer signer) {
    boolean relies = store.get(new Reliance(copy.id(), signer.domain(), signer.id()).key()) != null;
    return relies ? find(copy.host(), signer.id()) : null;
  }

  /**
   * Some of the signers that a host vouched for with another key than this one, in order of id.
   *
   * @param after an id, or empty for the first
   */
  public List<ByteString> notBy(Signer hostKey, ByteString after, int most) {
    List<ByteString> ids = new ArrayList<>();
    store.scan(
        Keys.next(Keys.VOUCHING.of(hostKey.domain(), after)),
        Keys.end(Keys.VOUCHING.of(hostKey.domain())),
        (key, row) -> {
          if (!Stored.parse(Vouching.parser(), row).getHostInfo().equals(hostKey.info())) {
            ids.add(ByteString.copyFrom(key, key.length - Signer.ID_BYTES, Signer.ID_BYTES));
          }
          return ids.size() < most;
        });
    return ids;
  }

  public @Nullable Vouching find(String host, ByteString signer) {
    byte[] row = store.get(Keys.VOUCHING.of(host, signer));
    return row == null ? null : Stored.parse(Vouching.parser(), row);
  }
}
