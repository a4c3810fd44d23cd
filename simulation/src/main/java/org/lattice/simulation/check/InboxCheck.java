package org.lattice.simulation.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.Iterator;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;

/** Whatever a node's index has been through, it leaves nothing out of an inbox or a search. */
public record InboxCheck(Federation federation, Checker checker) {
  private static final Pattern WORD = Pattern.compile("\\p{L}{1,6}");

  /** Call it once all has converged. */
  public void run() {
    for (SimulatedDomain domain : federation.domains()) {
      checker.histories().forEach(history -> check(domain, history.id()));
    }
  }

  private void check(SimulatedDomain domain, String id) {
    ShardMap map = domain.leader().shards().map();
    SimulatedNode holder =
        domain.nodes().get(map.holding(ShardKey.of(id, domain.name())).nodes().getFirst());
    Map<String, String> queries = answer(() -> queries(holder.domainOf(id), id));
    Iterator<Integer> nodes = map.holding(0).nodes().iterator();
    queries.forEach(
        (address, words) -> {
          if (nodes.hasNext()) {
            SimulatedNode node = domain.nodes().get(nodes.next());
            expect(node, address, "", id);
            expect(node, address, words, id);
          }
        });
  }

  /** For each account that may read it, some words of its text. */
  private static CompletableFuture<Map<String, String>> queries(Domain shard, String id) {
    return shard
        .inspector()
        .read(
            id,
            document -> {
              Ledger ledger = requireNonNull(shard.services()).ledger();
              Map<String, String> queries = new TreeMap<>();
              for (String address : document.people()) {
                if (Names.isAt(address, ledger.domain())
                    && ledger.access().admits(ledger.conversation(id), document, address)
                    && ledger.access().isInInbox(ledger.conversation(id), address)) {
                  queries.put(address, words(document, new Random(address.hashCode())));
                }
              }
              return queries;
            });
  }

  private static String words(Conversation document, Random random) {
    return document.messages().stream()
        .limit(5)
        .map(one -> document.text(one.id(), random.nextInt(1 + document.length(one.id())), 12))
        .flatMap(text -> WORD.matcher(text).results().map(MatchResult::group))
        .collect(joining(" "));
  }

  private void expect(SimulatedNode node, String address, String words, String id) {
    for (String after = ""; after != null; ) {
      InboxQuery query = new InboxQuery(words, null, after, 2);
      InboxPage page = answer(() -> new Inbox(node.domain(), address).list(query));
      if (page.conversations().stream().map(Summary::id).anyMatch(id::equals)) {
        return;
      }
      after = page.next();
    }
    throw new BrokenPromise(
        "%s: %s does not find it by '%s' at %s".formatted(id, address, words, node));
  }

  private <T> T answer(Supplier<CompletableFuture<T>> question) {
    return Answers.await(federation, "an inbox", question);
  }
}
