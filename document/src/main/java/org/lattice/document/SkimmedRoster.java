package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A roster that is read from history, for a domain that has no room for the document. It believes
 * the entries, so nothing may be shown because of it. Of writers it knows only that domain's, and
 * by id only those whose first delta ends with a standing or a removal, as a server's own do.
 */
public final class SkimmedRoster implements Roster {
  private static final int MOST_NEWEST = 16;
  private static final int ITEM_BYTES = 160;

  private final String id;
  private final String domain;
  private final Participants participants = new Participants();
  private final Set<String> authorDomains = new HashSet<>();
  private final Map<WriterId, Last> known = new HashMap<>();

  /** By author, the last version of each of their newest writers. The newest is last. */
  private final Map<String, SequencedMap<Long, Integer>> newest = new HashMap<>();

  private long newestCount;
  private int version;

  private record Last(long number, int version) {}

  public SkimmedRoster(String id, String domain) {
    this.id = id;
    this.domain = domain;
  }

  /** Takes the next version's entry. */
  public void add(Entry entry) {
    version++;
    Map<String, Optional<Role>> roles = new HashMap<>();
    for (Op op : entry.ops()) {
      switch (op) {
        case Op.SetParticipant set -> roles.put(set.address(), Optional.of(set.role()));
        case Op.RemoveParticipant removal -> roles.put(removal.address(), Optional.empty());
        case Op.SetStanding set -> participants.setStanding(set.address(), set.standing());
        default -> {}
      }
    }
    roles.forEach((address, role) -> participants.set(address, role.orElse(null)));
    String authorDomain = Names.domainOf(entry.delta().writer().author());
    authorDomains.add(authorDomain);
    if (authorDomain.equals(domain)) {
      noteWriter(entry.delta());
    }
  }

  private void noteWriter(Delta delta) {
    WriterId writer = delta.writer();
    Op last = delta.ops().isEmpty() ? null : delta.ops().getLast();
    boolean isNew = delta.number() == 1;
    if (isNew
        ? last instanceof Op.SetStanding || last instanceof Op.RemoveParticipant
        : known.containsKey(writer)) {
      known.put(writer, new Last(delta.number(), version));
    }
    var writers = newest.computeIfAbsent(writer.author(), _ -> new LinkedHashMap<>());
    newestCount -= writers.size();
    if (isNew || writers.containsKey(writer.id())) {
      writers.put(writer.id(), version);
    }
    if (writers.size() > MOST_NEWEST) {
      writers.pollFirstEntry();
    }
    newestCount += writers.size();
  }

  public long version() {
    return version;
  }

  /** About how many bytes of heap it takes. */
  public long weight() {
    return participants.weight()
        + ITEM_BYTES * (newestCount + newest.size() + known.size() + authorDomains.size());
  }

  @Override
  public String id() {
    return id;
  }

  @Override
  public @Nullable Role role(String address) {
    return participants.role(address);
  }

  @Override
  public Map<String, Role> participants() {
    return participants.roles();
  }

  @Override
  public Map<String, Standing> absent() {
    return participants.absent();
  }

  @Override
  public boolean isOrphaned() {
    return participants.mayTakeOver(Role.EDITOR);
  }

  @Override
  public Set<String> authorDomains() {
    return Collections.unmodifiableSet(authorDomains);
  }

  @Override
  public long lastNumber(WriterId writer) {
    Last last = known.get(writer);
    return last == null ? 0 : last.number();
  }

  @Override
  public long lastVersion(WriterId writer) {
    Last last = known.get(writer);
    return last == null ? 0 : last.version();
  }

  @Override
  public List<Integer> lastVersionsOf(String author, int most) {
    checkArgument(most <= MOST_NEWEST, "only %s writers of each author are kept", MOST_NEWEST);
    var writers = newest.get(author);
    return writers == null ? List.of() : writers.reversed().values().stream().limit(most).toList();
  }
}
