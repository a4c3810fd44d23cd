package org.lattice.domain.people;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.domain.proto.PeopleProto.KnownNames;

/**
 * What a conversation's people are called, by address.
 *
 * @param complete whether every other domain has answered for its participants
 */
public record ShownNames(Map<String, String> names, boolean complete) {
  /** Reads the document as it is by then, if the caller still may. */
  public interface Again {
    CompletableFuture<ShownNames> read(Function<Conversation, ShownNames> reader);
  }

  /** Call it while the document is at hand. The root is asked only if another domain takes part. */
  public static CompletableFuture<ShownNames> find(
      SharedNames shared, String domain, Conversation document, Again again) {
    if (foreigners(document, domain) == 0) {
      return CompletableFuture.completedFuture(
          new ShownNames(new TreeMap<>(shared.local(document)), true));
    }
    return shared
        .told(document.id(), false)
        .thenCompose(told -> again.read(now -> of(shared, domain, now, told)));
  }

  /** A host is believed only about those who are in the conversation. */
  private static ShownNames of(
      SharedNames shared, String domain, Conversation document, KnownNames told) {
    Set<String> present = document.people();
    Map<String, String> names =
        new TreeMap<>(Maps.filterKeys(told.getNamesMap(), present::contains));
    names.putAll(shared.local(document));
    long heardOf =
        NameExchange.everyone(told).keySet().stream()
            .filter(one -> !Names.isAt(one, domain) && present.contains(one))
            .count();
    return new ShownNames(names, heardOf == foreigners(document, domain));
  }

  private static int foreigners(Conversation document, String domain) {
    return document.hasGroups()
        ? Sets.filter(document.people(), one -> !Names.isAt(one, domain)).size()
        : document.participants().size() - document.participantsAt(domain);
  }
}
