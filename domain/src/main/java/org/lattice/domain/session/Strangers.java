package org.lattice.domain.session;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.budget.InvitationCounts;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Outbox;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.PeopleProto.Inviting;
import org.lattice.domain.split.SharedInvitations;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;

/**
 * Limits an account's invitations to people who have never written with it. Only the node that a
 * delta comes through asks, before it passes the delta on, so no log entry or follower depends on
 * it. See journal/inviting-strangers.md.
 */
public final class Strangers {
  public static final String CODE = "too_many_invitations";

  private static final int MOST_CONVERSATIONS = 200;

  /** An answer moves its conversation to the top, so a few are enough soon after a full look. */
  private static final int FEW_CONVERSATIONS = 10;

  private static final long FULL_LOOK_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MOST_ACCOUNTS = 1024;

  private final Loop loop;
  private final Ledger ledger;
  private final SharedInvitations counts;

  /** By account, the look through its conversations that is under way. */
  private final Map<String, CompletableFuture<Set<String>>> seeking = new HashMap<>();

  private final Map<String, Long> fullLookNanos = new LruMap<>(MOST_ACCOUNTS);

  private final Multiset<Waiver> waivers = ConcurrentHashMultiset.create();

  private Finder finder = (_, _) -> CompletableFuture.completedFuture(Set.of());

  /** Looks through an account's conversations, in every shard. */
  public interface Finder {
    /** Gives those who have written in so many of the latest. */
    CompletableFuture<Set<String>> acquaintances(String account, int conversations);
  }

  private record Waiver(String conversation, WriterId writer, List<Op> ops) {}

  public Strangers(Loop loop, Ledger ledger, SharedInvitations counts) {
    this.loop = loop;
    this.ledger = ledger;
    this.counts = counts;
  }

  public void setFinder(Finder other) {
    finder = other;
  }

  /** Counts the bringing of a crowd into a successor, if there is room. A repeat counts once. */
  public CompletableFuture<Boolean> admitsCrowd(String account, String token, String successor) {
    if (isExempt(account, Tokens.key(token))) {
      return CompletableFuture.completedFuture(true);
    }
    Inviting.Builder wish = Inviting.newBuilder().setAccount(account).setOccasion(successor);
    return counts.take(wish.addGuests(InvitationCounts.CROWD).build()).thenApply(List::isEmpty);
  }

  /** Counts a successor's groups, or says why there is no room. A repeat counts once. */
  public CompletableFuture<Optional<String>> admitGroups(
      String account, String token, String successor, List<String> groups) {
    if (groups.isEmpty() || isExempt(account, Tokens.key(token))) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Inviting.Builder wish = Inviting.newBuilder().setAccount(account).setOccasion(successor);
    return take(wish.addAllGuests(groups).build())
        .thenApply(over -> over.isEmpty() ? Optional.empty() : Optional.of(reason(over)));
  }

  /**
   * While it runs, that very write of a successor's is not judged again: its people were counted
   * beforehand, and its retention is the origin's.
   */
  public <T> CompletableFuture<T> waiving(
      String conversation, WriterId writer, List<Op> ops, Supplier<CompletableFuture<T>> write) {
    Waiver waiver = new Waiver(conversation, writer, ops);
    waivers.add(waiver);
    return CompletableFuture.completedFuture(waiver)
        .thenCompose(_ -> write.get())
        .whenComplete((_, _) -> waivers.remove(waiver));
  }

  boolean waives(String conversation, Delta delta) {
    return delta.number() == 1
        && waivers.contains(new Waiver(conversation, delta.writer(), delta.ops()));
  }

  /** Cheap for a keystroke. */
  boolean limits(Delta delta, ByteString tokenKey) {
    for (Op op : delta.ops()) {
      if (invitationIn(op, delta) != null) {
        return !isExempt(delta.writer().author(), tokenKey);
      }
    }
    return false;
  }

  /** An operator who issues a token answers for the program that bears it. */
  private boolean isExempt(String address, ByteString tokenKey) {
    AccountRow account = new AccountRows(ledger.store()).at(address);
    return account.getExempt() || (account.getTokensMade() == 0 && isProgram(tokenKey));
  }

  private boolean isProgram(ByteString tokenKey) {
    TokenRow token = new AccountRows(ledger.store()).token(tokenKey);
    return token != null && !token.getLabel().equals(Tokens.SIGN_IN);
  }

  /** A change of role counts too: by the time that it is ordered, the guest may have gone. */
  private static Op.@Nullable SetParticipant invitationIn(Op op, Delta delta) {
    return op instanceof Op.SetParticipant set && !set.address().equals(delta.writer().author())
        ? set
        : null;
  }

  /** Lowering someone's role, or handing on a conversation as one leaves, is always possible. */
  private boolean isRetreat(Conversation document, Op.SetParticipant set, Delta delta) {
    Outbox outbox = ledger.conversation(document.id()).outbox();
    String author = delta.writer().author();
    Role listed = document.role(set.address());
    if (listed == null || outbox.removersOf(set.address()).contains(author)) {
      return false;
    }
    Role held = outbox.roleGiven(author, set.address());
    return set.role().compareTo(listed) < 0
        || (held != null && set.role().compareTo(held) < 0)
        || delta.ops().getLast().equals(new Op.RemoveParticipant(author));
  }

  /** For one writer's deltas, in order. */
  final class Check {
    private final ByteString tokenKey;
    private final Runnable retry;

    private boolean asking;
    private long refusedNumber;
    private List<String> over = List.of();

    Check(ByteString tokenKey, Runnable retry) {
      this.tokenKey = tokenKey;
      this.retry = retry;
    }

    /** Counts a delta that {@link #limits} applies to, if there is room. */
    boolean admits(Conversation document, Delta delta) {
      if (waives(document.id(), delta)) {
        return true;
      }
      String account = delta.writer().author();
      Set<String> guests = new LinkedHashSet<>();
      for (Op op : delta.ops()) {
        Op.SetParticipant set = invitationIn(op, delta);
        if (set != null && !isRetreat(document, set, delta)) {
          guests.add(set.address());
        }
      }
      if (isProgram(tokenKey)) {
        guests.removeIf(guest -> Names.isAt(guest, ledger.domain()) && !Group.is(guest));
      }
      String occasion = document.id() + " " + delta.writer().id() + " " + delta.number();
      Inviting wish =
          Inviting.newBuilder()
              .setAccount(account)
              .setOccasion(occasion)
              .addAllGuests(guests)
              .build();
      if (counts.has(wish)) {
        return true;
      }
      if (!asking && refusal(delta) == null) {
        asking = true;
        var _ =
            take(wish)
                .whenCompleteAsync(
                    (found, failure) -> {
                      asking = false;
                      if (failure == null) {
                        over = found;
                        refusedNumber = found.isEmpty() ? 0 : delta.number();
                        retry.run();
                      }
                    },
                    loop::execute);
      }
      return false;
    }

    /** Why the delta was not admitted, or null while that may still change. */
    @Nullable String refusal(Delta delta) {
      return refusedNumber == delta.number() ? reason(over) : null;
    }
  }

  /** Only an account that is at a limit has its acquaintances sought. */
  private CompletableFuture<List<String>> take(Inviting wish) {
    return counts
        .take(wish)
        .thenCompose(
            over ->
                over.isEmpty()
                    ? CompletableFuture.completedFuture(over)
                    : acquaintances(wish.getAccount())
                        .thenApply(people -> wish.toBuilder().addAllAcquaintances(people).build())
                        .thenCompose(counts::take));
  }

  /** One look serves all who wait, since each of a thousand invitations may be a writer's own. */
  private CompletableFuture<Set<String>> acquaintances(String account) {
    CompletableFuture<Set<String>> look = seeking.get(account);
    if (look != null) {
      return look;
    }
    Long last = fullLookNanos.get(account);
    boolean full = last == null || loop.nanos() - last > FULL_LOOK_GAP_NANOS;
    look =
        CompletableFuture.completedFuture(full ? MOST_CONVERSATIONS : FEW_CONVERSATIONS)
            .thenCompose(latest -> finder.acquaintances(account, latest));
    seeking.put(account, look);
    return look.whenComplete(
        (_, failure) -> {
          seeking.remove(account);
          if (full && failure == null) {
            fullLookNanos.put(account, loop.nanos());
          }
        });
  }

  private static String reason(List<String> over) {
    return ("You cannot invite %s today. An account may invite people who have never written with"
            + " it %d times a day, and each of them %d times. Your operator can exempt you.")
        .formatted(
            over.size() == 1 ? over.getFirst() : "these people",
            InvitationCounts.MOST_IN_ALL,
            InvitationCounts.MOST_FOR_ONE);
  }
}
