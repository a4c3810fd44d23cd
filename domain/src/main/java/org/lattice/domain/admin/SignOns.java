package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Expiries;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Resources;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Identity;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.platform.Store;

/** Accounts that are linked to people whom a provider knows. See journal/sign-on.md. */
public final class SignOns {
  private static final int MOST_NAMESAKES = 16;
  private static final String EXTERNAL_ID = "externalId";

  private final DomainAccess domain;

  /**
   * Someone for whom the provider has just vouched.
   *
   * @param newAccount names the account to make if none is linked, or throws why none may be
   * @param displayName empty if the provider gave none
   */
  public record Person(Identity identity, Supplier<String> newAccount, String displayName) {}

  /** One visit to the provider. No node takes it after {@code forgottenMillis}. */
  public record Visit(ByteString digest, long forgottenMillis) {}

  /** Without an identity, the account is unlinked. */
  public record Link(String name, @Nullable Identity identity) {}

  public SignOns(DomainAccess domain) {
    this.domain = domain;
  }

  /** Fails unless this node can reach the latest commit. */
  public CompletableFuture<Boolean> requireReady() {
    return domain.read(_ -> true);
  }

  /** Returns a token with that secret. Fails with {@link AccountConflictException}. */
  public CompletableFuture<String> signIn(
      Person person, Visit visit, String secret, long expiresMillis) {
    return AccountLog.change(
        domain,
        change -> {
          if (!Expiries.useOnce(change, visit.digest(), visit.forgottenMillis())) {
            throw new AccountConflictException("This sign-in has been used already. Start again.");
          }
          String name = accountOf(person, change);
          AccountRow row = change.guarded().get(name);
          if (row.getDisabled()) {
            throw disabled();
          }
          AccountRow.Builder now = row.toBuilder().setIdentity(person.identity());
          if (!person.displayName().isEmpty() && !isNamedByDirectory(change, row)) {
            now.setDisplayName(person.displayName());
          }
          if (!now.build().equals(row)) {
            change.put(name, now);
          }
          AccountTokens.makeRoom(change, name);
          change.sweep(name);
          change.letShardsLag();
          String token = name + "." + secret;
          change.grant(
              Tokens.key(token), AccountTokens.SIGN_IN, row.getGeneration(), expiresMillis);
          return token;
        });
  }

  /**
   * Changes all the links or none. An account that loses a link or a password loses its tokens too.
   */
  public CompletableFuture<Void> link(List<Link> links, boolean removePasswords) {
    Set<String> names = new HashSet<>();
    Set<Identity> identities = new HashSet<>();
    for (Link link : links) {
      checkArgument(Names.isAddress(link.name() + "@domain"), "\"%s\" is not a name", link.name());
      checkArgument(names.add(link.name()), "%s is in the list twice", link.name());
      checkArgument(
          link.identity() == null || identities.add(link.identity()),
          "the subject of %s is in the list twice",
          link.name());
    }
    return AccountLog.change(
            domain,
            change -> {
              links.forEach(link -> link(change, link, names, removePasswords));
              return true;
            })
        .thenAccept(_ -> {});
  }

  private void link(AccountChange change, Link link, Set<String> listed, boolean removePassword) {
    AccountRow old = change.guarded().find(link.name());
    checkArgument(old != null, "there is no account named %s", link.name());
    AccountRow.Builder row = old.toBuilder().clearIdentity();
    if (link.identity() != null) {
      String holder = Links.holder(change, link.identity());
      if (holder != null && !listed.contains(holder)) {
        throw new AccountConflictException(
            "The subject given for %s is linked to %s.".formatted(link.name(), holder));
      }
      move(change, link.identity(), link.name(), row);
      row.setIdentity(link.identity());
      if (removePassword) {
        row.clearPasswordHash();
      }
    }
    if ((old.hasIdentity() && !old.getIdentity().equals(row.getIdentity()))
        || !old.getPasswordHash().equals(row.getPasswordHash())) {
      row.setGeneration(old.getGeneration() + 1);
    }
    change.put(link.name(), row);
    // It may repeat one that ended tokens, and failed while it waited for every shard.
    change.awaitEarlierLeaders();
  }

  private static boolean isNamedByDirectory(AccountChange change, AccountRow row) {
    return !row.getResource().isEmpty()
        && !row.getDisplayName().isEmpty()
        && !Resources.USERS.has(change, row.getResource(), Resources.Term.UNNAMED);
  }

  /** A link must not take someone out of their directory's reach. */
  private void move(AccountChange change, Identity identity, String name, AccountRow.Builder to) {
    String former = formerAccount(change, identity);
    if (former == null || former.equals(name)) {
      return;
    }
    boolean hasLeft = hasLeft(change, former);
    if (hasLeft && !to.getDisabled()) {
      throw new AccountConflictException(
          "The directory has deactivated the subject given for %s, as %s. Enable that account first."
              .formatted(name, former));
    }
    Resources.Term subject = new Resources.Term(EXTERNAL_ID, identity.getSubject());
    if (!to.getResource().isEmpty()
        && !Resources.USERS.has(change, to.getResource(), subject)
        && !usersWith(subject).isEmpty()) {
      throw new AccountConflictException(
          "The directory has %s and the subject given for it as two users. Delete one of them there first."
              .formatted(name));
    }
    if (hasLeft && !to.getDeactivated()) {
      to.setLeft(true);
    }
  }

  /** A directory links nobody until sign-on is set up. */
  private @Nullable String formerAccount(AccountChange change, Identity identity) {
    String holder = Links.lastHolder(change, identity);
    if (holder != null) {
      return holder;
    }
    List<String> users = accountsOfUsers(change, identity.getSubject());
    Stream<String> unlinked =
        users.stream().filter(name -> !change.guarded().get(name).hasIdentity());
    String last = Links.lastHolder(change, Links.withoutIssuer(identity.getSubject()));
    // An active user has come back since, even if their account is linked at another issuer.
    boolean isBack = users.stream().anyMatch(name -> !hasLeft(change, name));
    Stream<String> leavers =
        Stream.concat(Stream.ofNullable(last), users.stream())
            .filter(name -> !isBack && hasLeft(change, name));
    return Stream.concat(unlinked, leavers)
        .min(Comparator.comparing(name -> hasLeft(change, name)))
        .orElse(null);
  }

  /** Whether a leaver's record has gone to someone else, and no other user has their id. */
  private boolean wasReplaced(AccountChange change, String subject) {
    String last = Links.lastHolder(change, Links.withoutIssuer(subject));
    ResourceRow user =
        last == null
            ? null
            : Resources.USERS.find(change::read, change.guarded().get(last).getResource());
    if (user == null || !accountsOfUsers(change, subject).isEmpty()) {
      return false;
    }
    String dropped = user.getLastExternalId();
    return Resources.USERS.hasAttribute(user, EXTERNAL_ID)
        || !(dropped.isEmpty() || dropped.equals(subject));
  }

  private List<String> accountsOfUsers(AccountChange change, String subject) {
    return usersWith(new Resources.Term(EXTERNAL_ID, subject)).stream()
        .flatMap(id -> Stream.ofNullable(Resources.USERS.find(change::read, id)))
        .filter(user -> user.getJson().contains(subject)) // Terms ignore case.
        .map(ResourceRow::getName)
        .toList();
  }

  private static boolean hasLeft(AccountChange change, String name) {
    return AccountRows.hasLeft(change.guarded().get(name));
  }

  private List<String> usersWith(Resources.Term term) {
    byte[] prefix = Resources.USERS.prefix(term);
    List<String> ids = new ArrayList<>();
    Store store = requireNonNull(domain.services()).ledger().store();
    store.scan(
        prefix,
        Keys.end(prefix),
        (_, id) -> ids.add(new String(id, UTF_8)) && ids.size() < MOST_NAMESAKES);
    return ids;
  }

  private static AccountConflictException disabled() {
    return new AccountConflictException("Your account is disabled. Ask your administrator.");
  }

  /** An account is never found by its name, which the provider may have given to someone new. */
  private String accountOf(Person person, AccountChange change) {
    String linked = Links.holder(change, person.identity());
    if (linked != null) {
      return linked;
    }
    String former = formerAccount(change, person.identity());
    if ((former != null && hasLeft(change, former))
        || wasReplaced(change, person.identity().getSubject())) {
      throw disabled();
    }
    String name = person.newAccount().get();
    if (change.guarded().find(name) != null) {
      throw new AccountConflictException(
          "The account %s@%s is not linked to you. If it is yours, ask your administrator to link it to the subject %s."
              .formatted(name, domain.settings().domain(), person.identity().getSubject()));
    }
    return name;
  }
}
