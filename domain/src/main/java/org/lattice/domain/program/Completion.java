package org.lattice.domain.program;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.NameWords;
import org.lattice.domain.account.Resources;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.people.Contacts;
import org.lattice.domain.people.WordSearch;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.text.Folding;
import org.lattice.domain.text.Spellings;
import org.lattice.platform.Store;

/** Whom someone may mean by what they have typed into a field for people. */
public final class Completion {
  private static final int LONGEST_TEXT = 400;
  private static final int CONVERSATIONS = 100;
  private static final int ACCOUNTS_PER_STEP = 256;
  private static final int CONTACTS_PER_STEP = 64;

  private final Services services;
  private final AccountRows accounts;
  private final String domain;
  private final int limit;

  /** Before and after any {@code @}. */
  private final String local;

  private final @Nullable String atDomain;
  private final List<String> words;
  private final Map<String, Person> people = new LinkedHashMap<>();

  /** Where the walk through the accounts' own names goes on, or null once it has ended. */
  private @Nullable String nextAccount;

  /** Someone to suggest. */
  public record Person(String address, @Nullable String name) {}

  /** A group to suggest. */
  public record Group(String id, String name) {}

  /** If it is {@code partial}, asking again in a moment may add some of the caller's contacts. */
  public record Found(List<Person> people, List<Group> groups, boolean partial) {}

  private Completion(Services services, String text, int limit) {
    this.services = services;
    this.accounts = new AccountRows(services.ledger().store());
    this.domain = services.ledger().domain();
    this.limit = limit;
    String[] parts = text.strip().split("@", 2);
    this.local = Folding.fold(parts[0]);
    this.atDomain = parts.length == 1 ? null : Spellings.domain(parts[1]);
    this.words = atDomain == null ? NameWords.of(local) : List.of();
    this.nextAccount = Names.isAddress(local + "@" + domain) ? local : null;
  }

  /** Contacts come first, and with no text alone. */
  public static CompletableFuture<Found> find(
      DomainAccess domain, String address, String text, int limit) {
    checkArgument(text.length() <= LONGEST_TEXT, "q has at most %s characters.", LONGEST_TEXT);
    InboxQuery latest = new InboxQuery("", null, "", CONVERSATIONS);
    return domain.call(
        services -> {
          var contacts =
              services
                  .contacts()
                  .of(
                      address,
                      () ->
                          new Inbox(domain, address)
                              .list(latest)
                              .thenApply(InboxPage::conversations))
                  .thenCompose(new Completion(services, text, limit)::amongContacts);
          return contacts.thenCombine(
              new Completion(services, text, limit).inDomain(),
              (near, far) ->
                  new Found(
                      Stream.concat(near.people().stream(), far.people().stream())
                          .distinct()
                          .limit(limit)
                          .toList(),
                      far.groups(),
                      near.partial()));
        });
  }

  private CompletableFuture<Found> amongContacts(Contacts.Known known) {
    Iterator<Map.Entry<String, String>> left = known.names().entrySet().iterator();
    return services
        .calls()
        .inSteps(
            result -> {
              Iterators.limit(left, CONTACTS_PER_STEP)
                  .forEachRemaining(one -> consider(one.getKey(), one.getValue()));
              if (!left.hasNext() || people.size() >= limit) {
                result.complete(
                    new Found(List.copyOf(people.values()), List.of(), known.partial()));
              }
            });
  }

  private CompletableFuture<Found> inDomain() {
    Store store = services.ledger().store();
    WordSearch named =
        new WordSearch(
            NameWords.ACCOUNTS, words, limit, name -> match(name + "@" + domain, "") != null);
    WordSearch groups = new WordSearch(NameWords.GROUPS, words, limit, _ -> true);
    return services
        .calls()
        .inSteps(
            result -> {
              if (!stepThroughAccounts() && !named.step(store) && !groups.step(store)) {
                named.found().forEach(name -> consider(name + "@" + domain, ""));
                result.complete(
                    new Found(List.copyOf(people.values()), groups(groups.found()), false));
              }
            });
  }

  private boolean stepThroughAccounts() {
    if (nextAccount == null || (atDomain != null && !domain.startsWith(atDomain))) {
      return false;
    }
    String from = nextAccount;
    nextAccount = null;
    consider(from + "@" + domain, "");
    int[] seen = {0};
    accounts.forEach(
        from,
        (name, row) -> {
          if (atDomain != null || !name.startsWith(local) || people.size() >= limit) {
            return false;
          }
          if (!row.getDisabled()) {
            consider(name + "@" + domain, "");
          }
          nextAccount = ++seen[0] == ACCOUNTS_PER_STEP ? name : null;
          return nextAccount == null;
        });
    return nextAccount != null;
  }

  private void consider(String address, String foreignName) {
    Person person = match(address, foreignName);
    if (person != null) {
      people.put(address, person);
    }
  }

  private @Nullable Person match(String address, String foreignName) {
    String user = address.substring(0, address.indexOf('@'));
    boolean own = Names.isAt(address, domain);
    String name = foreignName;
    if (own) {
      AccountRow row = accounts.find(user);
      if (row == null || row.getDisabled()) {
        return null;
      }
      name = row.getDisplayName();
    }
    boolean matches =
        atDomain == null
            ? NameWords.matches(NameWords.spaced(name + " " + (own ? user : address)), words)
                || user.startsWith(local)
            : (local.isEmpty() || user.equals(local))
                && Names.domainOf(address).startsWith(atDomain);
    return matches ? new Person(address, Strings.emptyToNull(name)) : null;
  }

  private List<Group> groups(Set<String> ids) {
    return ids.stream()
        .flatMap(id -> Stream.ofNullable(Resources.GROUPS.find(services.ledger().store()::get, id)))
        .map(row -> new Group(row.getId(), row.getName()))
        .toList();
  }
}
