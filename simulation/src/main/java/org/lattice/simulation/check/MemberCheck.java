package org.lattice.simulation.check;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.Reads;
import org.lattice.domain.shard.ShardKey;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;

/** Those who are not listed can read and find exactly what their groups give them. */
public record MemberCheck(Federation federation, Checker checker) {
  private static final int MOST_CONVERSATIONS = 100;

  /** Call it once all has converged. Returns how many members it found. */
  public long run() {
    long members = 0;
    for (String person : checker.teams().people()) {
      SimulatedDomain domain = federation.domain(Names.domainOf(person));
      List<String> inbox = Answers.await(federation, "an inbox", () -> inbox(domain, person));
      for (History history : checker.histories()) {
        String id = history.id();
        if (!history.groups().isUsed() || history.document().role(person) != null) {
          continue;
        }
        List<String> groups = history.admitting(person).toList();
        require(
            Answers.await(federation, id, () -> reads(domain, person, id)) == !groups.isEmpty(),
            "%s: %s has the wrong access for one in %s",
            id,
            person,
            groups);
        require(
            inbox.contains(id) == !groups.stream().allMatch(Group::isOpen),
            "%s: %s has the wrong inbox for one in %s",
            id,
            person,
            groups);
        members += groups.isEmpty() ? 0 : 1;
      }
    }
    return members;
  }

  private static CompletableFuture<List<String>> inbox(SimulatedDomain domain, String person) {
    return new Inbox(domain.leader().domain(), person)
        .list(new InboxQuery("", null, "", MOST_CONVERSATIONS))
        .thenApply(page -> page.conversations().stream().map(Summary::id).toList());
  }

  private static CompletableFuture<Boolean> reads(
      SimulatedDomain domain, String person, String id) {
    var shard = domain.leader().shards().map().holding(ShardKey.of(id, domain.name()));
    SimulatedNode node = domain.nodes().get(shard.nodes().getLast());
    return new Reads(node.domainOf(id), person)
        .document(id, _ -> true)
        .exceptionallyCompose(
            failure ->
                DeniedException.hasCode(Throwables.getRootCause(failure), DeniedException.NOT_FOUND)
                    ? completedFuture(false)
                    : failedFuture(failure));
  }
}
