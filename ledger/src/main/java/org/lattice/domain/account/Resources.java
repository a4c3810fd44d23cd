package org.lattice.domain.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.ResourceIndex;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.PeopleProto.ResourceRow;

/** The rows of the users, or of the groups, that provisioning has made. Only the root has them. */
public enum Resources {
  USERS(ResourceIndex.USERS),
  GROUPS(ResourceIndex.GROUPS);

  private final String kind;

  Resources(String kind) {
    this.kind = kind;
  }

  /** A value by which a resource can be found, in any case. */
  public record Term(String attribute, String value) {
    /** Every resource has this one. */
    public static final Term ANY = new Term("", "");

    /** A user for whom the directory sends no display name. */
    public static final Term UNNAMED = new Term("unnamed", "");
  }

  public @Nullable ResourceRow find(AccountRows.Reader reader, String id) {
    byte[] row = reader.get(Keys.RESOURCE.of(kind, id));
    return row == null ? null : Stored.parse(ResourceRow.parser(), row);
  }

  /** The rows with this prefix hold the ids of the resources that have the term. */
  public byte[] prefix(Term term) {
    return ResourceIndex.prefix(kind, term.attribute(), term.value());
  }

  public boolean has(AccountChange change, String id, Term term) {
    return change.read(Bytes.concat(prefix(term), id.getBytes(UTF_8))) != null;
  }

  /** Whether it has a term of that attribute, whatever the value. */
  public boolean hasAttribute(ResourceRow resource, String attribute) {
    ByteString prefix = Stored.wrap(Keys.RESOURCE_BY.of(kind, attribute));
    return resource.getIndexKeysList().stream().anyMatch(key -> key.startsWith(prefix));
  }

  /** Creates or replaces one. No other may have its {@code unique} term. */
  public void put(AccountChange change, ResourceRow resource, Term unique, List<Term> others) {
    ByteString id = resource.getIdBytes();
    byte[] holder = change.read(prefix(unique));
    if (holder != null && !Stored.wrap(holder).equals(id)) {
      throw new AccountConflictException(unique.value() + " exists already.");
    }
    List<Row> index = new ArrayList<>(List.of(Stored.put(prefix(unique), id)));
    for (Term term : Iterables.concat(others, List.of(Term.ANY))) {
      index.add(Stored.put(Bytes.concat(prefix(term), id.toByteArray()), id));
    }
    if (this == GROUPS) {
      index.addAll(NameWords.GROUPS.rows(resource.getId(), resource.getName()));
    }
    remove(change, resource.getId());
    index.forEach(change::write);
    ResourceRow.Builder row = resource.toBuilder().clearIndexKeys();
    index.forEach(one -> row.addIndexKeys(one.getKey()));
    change.write(Stored.put(Keys.RESOURCE.of(kind, resource.getId()), row.build().toByteString()));
  }

  /** Writes those of a group's {@link NameWords} that an earlier release left out. */
  public static void completeGroup(AccountChange change, ResourceRow group) {
    List<Row> words = NameWords.GROUPS.rows(group.getId(), group.getName());
    List<ByteString> lacking =
        words.stream()
            .map(Row::getKey)
            .filter(key -> !group.getIndexKeysList().contains(key))
            .toList();
    if (!lacking.isEmpty()) {
      byte[] key = Keys.RESOURCE.of(GROUPS.kind, group.getId());
      var _ = change.read(key);
      words.forEach(change::write);
      change.write(
          Stored.put(key, group.toBuilder().addAllIndexKeys(lacking).build().toByteString()));
    }
  }

  /** The prefix of their own rows. */
  public byte[] table() {
    return Keys.RESOURCE.of(kind);
  }

  /**
   * Gives an account that has outlasted its resource a bare one, so that the directory can still
   * deactivate it. That has no terms, so the directory can also make the user anew.
   */
  public static void keepUser(AccountChange change, String name, AccountRow account) {
    String id = account.getResource();
    if (!id.isEmpty() && USERS.find(change::read, id) == null) {
      ResourceRow bare =
          ResourceRow.newBuilder()
              .setId(id)
              .setName(name)
              .setJson("{\"userName\":\"" + name + "\"}")
              .setLastExternalId(account.getIdentity().getSubject())
              .build();
      change.write(Stored.put(Keys.RESOURCE.of(USERS.kind, id), bare.toByteString()));
    }
  }

  /** Returns whether there was one. */
  public boolean remove(AccountChange change, String id) {
    ResourceRow old = find(change::read, id);
    if (old != null) {
      old.getIndexKeysList().forEach(key -> change.write(Stored.delete(key.toByteArray())));
      change.write(Stored.delete(Keys.RESOURCE.of(kind, id)));
    }
    return old != null;
  }
}
