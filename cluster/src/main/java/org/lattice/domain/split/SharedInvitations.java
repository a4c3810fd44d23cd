package org.lattice.domain.split;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.lattice.domain.budget.InvitationCounts;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.PeopleProto.CountedInvitations;
import org.lattice.domain.proto.PeopleProto.Inviting;
import org.lattice.domain.proto.PeopleProto.Uninvited;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;

/**
 * Gives the whole domain one count of invitations to strangers. The root's leader decides, each of
 * its seats remembers, and a seat that starts asks the others. The leader also logs them, with
 * nobody waiting for that, in case all seats stop at once. See journal/inviting-strangers.md.
 */
public final class SharedInvitations implements Feature {
  /** After so long a node goes by what it knows itself, so that no shard stops with the root. */
  private static final long LEADERS_NANOS = SECOND;

  private static final long SEATS_NANOS = 10 * SECOND;

  private static final Method<Inviting, Uninvited> INVITE =
      new Method<>(Kind.INVITE, Inviting.parser(), Uninvited.parser());
  private static final Method<Inviting, Nothing> INVITED =
      new Method<>(Kind.INVITED, Inviting.parser(), Nothing.parser());
  private static final Method<Nothing, CountedInvitations> OF_THE_DAY =
      new Method<>(Kind.INVITATIONS_OF_THE_DAY, Nothing.parser(), CountedInvitations.parser());

  private final ShardParts parts;
  private final Neighbours neighbours;
  private final Loop loop;
  private final NodeCalls calls;
  private final InvitationCounts counts;
  private boolean recalled;

  public SharedInvitations(ShardParts parts, Neighbours neighbours) {
    this.parts = parts;
    this.neighbours = neighbours;
    this.loop = parts.loop();
    this.calls = parts.shards().calls();
    this.counts = parts.ledger().cache().commons().invitations();
    calls.serve(INVITE, this::asLeader);
    calls.serve(
        INVITED,
        (made, answers) -> {
          remember(made, 0);
          if (parts.leadership().leader() != null) {
            parts.leadership().send(Stored.write(InvitationRows.of(made, loop.wallMillis())));
          }
          answers.accept(Nothing.getDefaultInstance());
        });
    calls.serve(OF_THE_DAY, (_, answers) -> answers.accept(counts.all(loop.nanos())));
  }

  @Override
  public void setServing(boolean serving) {
    if (!serving || recalled) {
      return;
    }
    recalled = true;
    if (parts.ledger().shard() == ShardMap.ROOT) {
      InvitationRows.forEach(parts.ledger().store(), loop.wallMillis(), this::remember);
      for (int seat : rootsSeats()) {
        var _ =
            calls
                .call(() -> seat, OF_THE_DAY, Nothing.getDefaultInstance(), SEATS_NANOS)
                .thenAccept(its -> counts.addAll(its, loop.nanos()));
      }
    }
  }

  /** Whether this node knows that there was room for them. */
  public boolean has(Inviting wish) {
    return counts.has(wish.getAccount(), wish.getOccasion(), wish.getGuestsList(), loop.nanos());
  }

  /** As {@link InvitationCounts#take}, for the domain. */
  public CompletableFuture<List<String>> take(Inviting wish) {
    CompletableFuture<List<String>> over = new CompletableFuture<>();
    Loop.Timer alone = loop.schedule(LEADERS_NANOS, () -> over.complete(decide(wish)));
    for (int seat : rootsSeats()) {
      calls.ask(
          () -> seat,
          INVITE,
          wish,
          () -> !over.isDone(),
          its -> over.complete(its.getGuestsList()));
    }
    return over.thenApply(
        guests -> {
          alone.cancel();
          if (guests.isEmpty()) {
            remember(wish, 0);
            for (int seat : rootsSeats()) {
              var _ = calls.call(() -> seat, INVITED, wish, SEATS_NANOS);
            }
          }
          return guests;
        });
  }

  private void asLeader(Inviting wish, Consumer<Uninvited> answers) {
    if (parts.leadership().leader() != null) {
      answers.accept(Uninvited.newBuilder().addAllGuests(decide(wish)).build());
    }
  }

  private List<String> decide(Inviting wish) {
    counts.acquaint(wish.getAccount(), wish.getAcquaintancesList());
    return counts.take(wish.getAccount(), wish.getOccasion(), wish.getGuestsList(), loop.nanos());
  }

  private void remember(Inviting made, long ageMillis) {
    counts.acquaint(made.getAccount(), made.getAcquaintancesList());
    counts.add(
        made.getAccount(),
        made.getOccasion(),
        made.getGuestsList(),
        loop.nanos() - ageMillis * MILLI);
  }

  private List<Integer> rootsSeats() {
    return neighbours.map().holding(0).nodes().stream()
        .map(node -> Mesh.address(node, ShardMap.ROOT))
        .toList();
  }
}
