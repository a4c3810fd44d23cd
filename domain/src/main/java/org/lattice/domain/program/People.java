package org.lattice.domain.program;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Senders;

/** Whether anyone is behind an address. */
public final class People {
  private People() {}

  /** What this server can tell of an address. */
  public enum Status {
    KNOWN,
    UNKNOWN,
    DISABLED,
    /** The host, or for an address by itself this server, does not federate with its domain. */
    UNDELIVERED,
    /** Its domain cannot follow the conversation's rules until it upgrades. */
    OUTDATED,
    /** Its domain has not written in the conversation, and does not answer this server now. */
    UNREACHABLE,
    /** Only its own domain can tell, once it is invited. */
    ELSEWHERE;

    static Status of(Standing standing) {
      return switch (standing) {
        case PRESENT -> KNOWN;
        case UNKNOWN -> UNKNOWN;
        case DISABLED -> DISABLED;
        case UNDELIVERED -> UNDELIVERED;
        case OUTDATED -> OUTDATED;
      };
    }
  }

  /** The status is null while nothing speaks against the address. */
  public record Person(String address, Role role, @Nullable Status status) {}

  /** {@code orphaned} says that no owner is present. */
  public record Roster(long version, boolean orphaned, List<Person> participants) {}

  public static CompletableFuture<Status> lookUp(DomainAccess domain, String address) {
    return domain.read(services -> status(services.ledger(), address));
  }

  public static CompletableFuture<Roster> roster(
      DomainAccess domain, Reads reads, String conversation) {
    return domain.call(
        services ->
            reads.start(
                conversation,
                document -> {
                  Roster stated = roster(services, document);
                  Set<String> unheard = new HashSet<>(document.domains());
                  unheard.removeAll(document.authorDomains());
                  unheard.remove(services.ledger().domain());
                  return links(services, unheard)
                      .thenApply(links -> withSilent(stated, unheard, links));
                }));
  }

  /** Each home knows only of its own peers. */
  private static CompletableFuture<List<Health>> links(Services services, Set<String> peers) {
    long[] keys = peers.stream().mapToLong(ShardKey::ofPeer).toArray();
    Gathering gathering = services.gathering();
    return services.ledger().keys().peers().equals(Senders.ALL)
        ? CompletableFuture.completedFuture(List.of(services.leadership().health()))
        : gathering.askEach(
            gathering.shards().stream()
                .filter(shard -> LongStream.of(keys).anyMatch(shard.keys()::contains))
                .toList(),
            Questions.LINKS,
            _ -> Nothing.getDefaultInstance());
  }

  private static Status status(Ledger ledger, String address) {
    String home = Names.domainOf(address);
    if (home.equals(ledger.domain())) {
      return Status.of(ledger.invitations().standing(address));
    }
    boolean awaitsDirectory = ledger.mayTrust(home) && !ledger.trusts(home);
    return ledger.federatesWith(home) || awaitsDirectory ? Status.ELSEWHERE : Status.UNDELIVERED;
  }

  /**
   * What the history states now, and the disabled accounts of this domain of which it is not told,
   * since each statement moves its conversation to the top of inboxes. An owner is absent only once
   * that is stated, as nobody can take over before.
   */
  public static Map<String, Standing> absent(
      Ledger ledger, String conversation, Map<String, Role> roles, Map<String, Standing> stated) {
    Map<String, Standing> absent = new HashMap<>(stated);
    ConversationCopy copy = ledger.conversation(conversation);
    for (String address : copy.locals()) {
      if (ledger.invitations().standing(address) == Standing.DISABLED
          && roles.get(address) != Role.OWNER) {
        absent.putIfAbsent(address, Standing.DISABLED);
      }
    }
    return absent;
  }

  private static Roster roster(Services services, Conversation document) {
    Map<String, Standing> absent =
        absent(services.ledger(), document.id(), document.participants(), document.absent());
    return new Roster(
        document.version(),
        document.isOrphaned(),
        document.participants().entrySet().stream()
            .map(one -> person(one.getKey(), one.getValue(), absent.get(one.getKey())))
            .toList());
  }

  private static Person person(String address, Role role, @Nullable Standing stated) {
    return new Person(address, role, stated == null ? null : Status.of(stated));
  }

  private static Roster withSilent(Roster stated, Set<String> unheard, List<Health> links) {
    Set<String> silent = new HashSet<>();
    links.forEach(home -> silent.addAll(home.getUnreachableList()));
    silent.retainAll(unheard);
    return new Roster(
        stated.version(),
        stated.orphaned(),
        stated.participants().stream()
            .map(
                one ->
                    one.status() == null && silent.contains(Names.domainOf(one.address()))
                        ? new Person(one.address(), one.role(), Status.UNREACHABLE)
                        : one)
            .toList());
  }
}
