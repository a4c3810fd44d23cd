package org.lattice.domain.account;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Identity;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/**
 * Finds the account of someone whom a provider knows. Only the account's own row links the two. The
 * index says where to look, and is never cleaned, so links may move in any order.
 */
public final class Links {
  private Links() {}

  /** The name of the account that is linked to the identity. The change depends on that. */
  public static @Nullable String holder(AccountChange change, Identity identity) {
    String name = lastHolder(change, identity);
    return name != null && change.guarded().get(name).getIdentity().equals(identity) ? name : null;
  }

  /** The same, even if it has been unlinked since. */
  public static @Nullable String lastHolder(AccountChange change, Identity identity) {
    byte[] row = change.read(key(identity));
    return row == null ? null : new String(row, UTF_8);
  }

  /** The names of the accounts that are linked to its subject at other issuers. */
  public static List<String> holdersElsewhere(
      Store store, AccountChange change, Identity identity) {
    return issuers(store).stream()
        .filter(issuer -> !issuer.equals(identity.getIssuer()))
        .map(issuer -> identity.toBuilder().setIssuer(issuer).build())
        .flatMap(elsewhere -> Stream.ofNullable(holder(change, elsewhere)))
        .toList();
  }

  private static List<String> issuers(Store store) {
    List<String> issuers = new ArrayList<>(List.of(""));
    for (int i = 0; i < issuers.size(); i++) {
      store.scan(
          Keys.end(Keys.IDENTITY.of(issuers.get(i))),
          Keys.end(Keys.IDENTITY.of()),
          (key, _) -> {
            issuers.add(Keys.name(key, 1));
            return false;
          });
    }
    return issuers.subList(1, issuers.size());
  }

  /** The account that is linked to the identity. */
  public static Optional<AccountRow> account(Store store, Identity identity) {
    return Optional.ofNullable(store.get(key(identity)))
        .map(name -> new AccountRows(store).get(new String(name, UTF_8)))
        .filter(row -> row.getIdentity().equals(identity));
  }

  /** The limits are those of OpenID Connect Core, section 2. */
  public static Identity identity(String issuer, String subject) {
    checkArgument(
        isSubject(subject),
        "A subject is 1 to 255 printable ASCII characters, with no space at either end.");
    return Identity.newBuilder().setIssuer(issuer).setSubject(subject).build();
  }

  public static boolean isSubject(String text) {
    return text.matches("[ -~]{1,255}") && text.equals(text.strip());
  }

  /** For an identity that is linked to nobody: its next link counts as a move from that account. */
  public static void leaveWith(AccountChange change, Identity identity, String name) {
    change.write(row(identity, name));
  }

  /** As a directory knows someone, even before sign-on is set up. No account is linked to that. */
  public static Identity withoutIssuer(String subject) {
    return Identity.newBuilder().setSubject(subject).build();
  }

  /** By account, an id that the index has for it without an issuer. */
  public static Map<String, String> idsWithoutIssuer(Store store) {
    Map<String, String> ids = new HashMap<>();
    byte[] prefix = Keys.IDENTITY.of("");
    store.scan(
        prefix,
        Keys.end(prefix),
        (key, name) -> {
          ids.put(new String(name, UTF_8), Keys.name(key, prefix.length));
          return true;
        });
    return ids;
  }

  static Row row(Identity identity, String name) {
    return Stored.put(key(identity), ByteString.copyFromUtf8(name));
  }

  private static byte[] key(Identity identity) {
    return Keys.IDENTITY.of(identity.getIssuer(), identity.getSubject());
  }
}
