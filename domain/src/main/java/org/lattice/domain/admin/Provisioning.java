package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.AccountConflictException;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Resources;
import org.lattice.domain.account.Resources.Term;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Identity;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.text.PersonNames;
import org.lattice.domain.text.Spellings;
import org.lattice.platform.Store;

/** The users and groups that an organisation's directory manages. See journal/provisioning.md. */
public final class Provisioning {
  private static final int IDS_PER_STEP = 1024;

  /** Reading a resource takes about as long as passing so many ids. */
  private static final int IDS_PER_RESOURCE = 16;

  private final DomainAccess domain;
  private final Naming naming;
  private final Function<ResourceRow, Optional<Identity>> identities;

  /** A group is always {@code active}. */
  public record Resource(ResourceRow row, boolean active) {}

  /** Some of the {@code total} that match. */
  public record Page(int total, List<Resource> resources) {}

  /**
   * What a resource is to become.
   *
   * @param old what it was made from, or null for a new one
   */
  public record Draft(
      @Nullable ResourceRow old, ResourceRow next, Term unique, List<Term> others) {}

  /**
   * What a user's resource says of their account.
   *
   * @param displayName null to leave it as it is
   * @param identity null unless it is new or has changed
   * @param active null to leave it as it is
   */
  public record User(
      @Nullable String displayName, @Nullable Identity identity, @Nullable Boolean active) {}

  /**
   * How a user who is linked to no account gets one.
   *
   * @param adopts they take over an account of their name that nobody claims
   * @param domains what may follow the @ in their name. If it is null anything may, but only the
   *     domain's own name adopts.
   */
  public record Naming(boolean adopts, @Nullable List<String> domains) {}

  /** {@code identities} says whom a user's resource stands for. */
  public Provisioning(
      DomainAccess domain, Naming naming, Function<ResourceRow, Optional<Identity>> identities) {
    this.domain = domain;
    this.naming = naming;
    this.identities = identities;
  }

  public CompletableFuture<Optional<Resource>> find(Resources kind, String id) {
    return domain.read(services -> read(services.ledger().store(), kind, id));
  }

  /** Those that have a term, in order of id. */
  public CompletableFuture<Page> page(Resources kind, Term term, long skip, int limit) {
    byte[] prefix = kind.prefix(term);
    List<Resource> found = new ArrayList<>();
    var walk =
        new Object() {
          byte[] from = prefix;
          int seen;
          int work;
        };
    return domain.readInSteps(
        (services, result) -> {
          Store store = services.ledger().store();
          walk.work = 0;
          store.scan(
              walk.from,
              Keys.end(prefix),
              (key, id) -> {
                walk.from = Keys.next(key);
                if (walk.seen++ >= skip && found.size() < limit) {
                  read(store, kind, new String(id, UTF_8)).ifPresent(found::add);
                  walk.work += IDS_PER_RESOURCE;
                }
                return ++walk.work < IDS_PER_STEP;
              });
          if (walk.work < IDS_PER_STEP) {
            result.complete(new Page(walk.seen, found));
          }
        });
  }

  /** Empty if the resource has changed since the draft was made. */
  public CompletableFuture<Optional<Resource>> putUser(Draft draft, User user) {
    return put(Resources.USERS, draft, change -> putAccount(change, draft, user));
  }

  /** Likewise. */
  public CompletableFuture<Optional<Resource>> putGroup(Draft draft) {
    String name = PersonNames.shown(draft.unique().value());
    var group = new Resource(draft.next().toBuilder().setName(name).build(), true);
    return put(
        Resources.GROUPS,
        draft,
        change -> {
          change.letShardsLag(); // The change of its members follows, and waits.
          return group;
        });
  }

  /** The account stays, disabled, so that nobody else gets its address. */
  public CompletableFuture<Boolean> removeUser(String id) {
    return AccountLog.change(
        domain,
        change -> {
          ResourceRow old = Resources.USERS.find(change::read, id);
          change.awaitEarlierLeaders(); // It may be a repeat.
          if (old != null) {
            AccountRow.Builder row = change.guarded().get(old.getName()).toBuilder();
            setActive(row, false);
            noteIfLeft(row, old);
            change.put(old.getName(), row.clearResource());
            setActiveWhereLinked(change, old, false);
          }
          return old != null;
        });
  }

  private CompletableFuture<Optional<Resource>> put(
      Resources kind, Draft draft, Function<AccountChange, Resource> fill) {
    return AccountLog.change(
        domain,
        change -> {
          if (!Objects.equals(kind.find(change::read, draft.next().getId()), draft.old())) {
            return Optional.empty();
          }
          Resource resource = fill.apply(change);
          kind.put(change, resource.row(), draft.unique(), draft.others());
          return Optional.of(resource);
        });
  }

  private Resource putAccount(AccountChange change, Draft draft, User user) {
    Identity identity = user.identity();
    String holder = identity == null ? null : Links.holder(change, identity);
    String name = draft.old() == null ? accountFor(change, draft, holder) : draft.old().getName();
    AccountRow.Builder row = change.guarded().get(name).toBuilder();
    if (identity != null && !name.equals(holder)) {
      if (holder != null) {
        throw linkedTo(holder);
      }
      checkArgument(
          !row.hasIdentity(),
          "The account %s belongs to someone with another externalId. If this is the same person, an operator must first unlink it.",
          name);
      row.setIdentity(identity);
    }
    ResourceRow.Builder next = draft.next().toBuilder().setName(name);

    if (user.active() != null) {
      setActive(row, user.active());
    }
    noteIfLeft(row, draft.next());
    AccountRow linked =
        identity == null ? setActiveWhereLinked(change, next.build(), user.active()) : null;
    boolean active = !(linked == null || row.hasIdentity() ? row.build() : linked).getDisabled();
    if (row.getDisabled() || !active) {
      // It may repeat a call that failed while it waited for every shard.
      change.awaitEarlierLeaders();
    }
    if (user.displayName() != null) {
      row.setDisplayName(user.displayName());
    }
    change.put(name, row.setResource(draft.next().getId()));
    return new Resource(next.build(), active);
  }

  private String accountFor(AccountChange change, Draft draft, @Nullable String linked) {
    String userName = draft.unique().value();
    int at = userName.lastIndexOf('@');
    List<String> domains =
        requireNonNullElse(naming.domains(), List.of(domain.settings().domain()));
    boolean guest = at >= 0 && !domains.contains(Spellings.domain(userName.substring(at + 1)));
    checkArgument(
        linked != null || !guest || naming.domains() == null,
        "This server makes accounts only for names at %s. An operator can add to its domains, or link this user's externalId to an account.",
        String.join(" or ", domains));
    boolean adopts = naming.adopts() && !guest;
    String name = linked == null ? PersonNames.account(userName) : linked;
    AccountRow row = change.guarded().find(name);
    if (row == null) {
      return name;
    }
    boolean provisioned = Resources.USERS.has(change, row.getResource(), Term.ANY);
    if (provisioned && linked != null) {
      throw linkedTo(linked);
    }
    if (linked == null && (provisioned || !adopts || row.getDisabled() || row.hasIdentity())) {
      throw new AccountConflictException(
          "The address %s@%s is taken. An operator can link this user's externalId to that account, or to a new one."
              .formatted(name, domain.settings().domain()));
    }
    return name;
  }

  private static AccountConflictException linkedTo(String holder) {
    return new AccountConflictException("That externalId belongs to the account " + holder + ".");
  }

  /**
   * The operator may have moved a user's link away from the account that has their resource.
   * Returns the other account, if there is one.
   */
  private @Nullable AccountRow setActiveWhereLinked(
      AccountChange change, ResourceRow user, @Nullable Boolean active) {
    Identity identity = identities.apply(user).orElse(null);
    String holder = identity == null ? null : Links.holder(change, identity);
    if (identity != null && holder == null && Boolean.FALSE.equals(active)) {
      Links.leaveWith(change, identity, user.getName());
    }
    if (identity != null && Boolean.FALSE.equals(active) && !user.getName().equals(holder)) {
      deactivateAtEarlierIssuers(change, user, identity);
    }
    if (holder == null || holder.equals(user.getName())) {
      return null;
    }
    AccountRow.Builder row = change.guarded().get(holder).toBuilder();
    if (active != null && (!active || row.getResource().isEmpty())) {
      setActive(row, active);
      change.put(holder, row);
    }
    return row.build();
  }

  /**
   * A link that was moved stays at its issuer until the operator links it again. The subject may
   * now be someone else's, so no activation enables such an account.
   */
  private void deactivateAtEarlierIssuers(
      AccountChange change, ResourceRow user, Identity identity) {
    Store store = requireNonNull(domain.services()).ledger().store();
    for (String holder : Links.holdersElsewhere(store, change, identity)) {
      AccountRow.Builder row = change.guarded().get(holder).toBuilder();
      if (row.getResource().isEmpty() && !holder.equals(user.getName())) {
        setActive(row, false);
        change.put(holder, row);
      }
    }
  }

  /** It never enables an account that an operator or a restore has disabled. */
  private void setActive(AccountRow.Builder row, boolean active) {
    if (active) {
      row.setDisabled(row.getDisabled() && !row.getDeactivated()).clearDeactivated().clearLeft();
    } else if (!row.getDisabled()) {
      Accounts.disabled(row).setDeactivated(true);
    } else if (!row.getDeactivated()) {
      row.setLeft(true);
    }
  }

  /** An account may have no link, and it outlasts its user's record, through a restore too. */
  private void noteIfLeft(AccountRow.Builder row, ResourceRow user) {
    if (AccountRows.hasLeft(row)) {
      identities.apply(user).map(Identity::getSubject).ifPresent(row::setLeftAs);
    }
  }

  private Optional<Resource> read(Store store, Resources kind, String id) {
    return Optional.ofNullable(kind.find(store::get, id))
        .map(
            row ->
                new Resource(
                    row, kind == Resources.GROUPS || !accountInUse(store, row).getDisabled()));
  }

  /** The one that a user signs in to. */
  private AccountRow accountInUse(Store store, ResourceRow user) {
    AccountRow own = new AccountRows(store).get(user.getName());
    return own.hasIdentity()
        ? own
        : identities.apply(user).flatMap(identity -> Links.account(store, identity)).orElse(own);
  }
}
