package org.lattice.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Levels;
import org.lattice.document.Refusal;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.members.OwnMap;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.shard.ShardMap;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.FederationProto;
import org.lattice.simulation.Federation;
import org.lattice.simulation.Observer;
import org.lattice.simulation.SimulatedNode;

/**
 * Stands outside the servers and tests the promises as things happen: each version that a node
 * applies, and each message that a client is sent. It expects every domain to be honest.
 */
public final class Checker implements Observer {
  private final Federation federation;
  private final Trace trace;
  private final Map<String, History> histories = new TreeMap<>();
  private final Map<String, Integer> restores = new HashMap<>();

  /** The domains that have at some time been at the first rule level. */
  private final Set<String> outdated = new HashSet<>();

  private final Hasher fingerprint = Hashing.murmur3_128().newHasher();

  /** Starts to watch a federation that has not run yet. */
  public Checker(Federation federation, Trace trace) {
    this.federation = federation;
    this.trace = trace;
    federation.observe(this);
  }

  public History history(String conversation) {
    return histories.computeIfAbsent(conversation, id -> new History(id, federation::isEnrolled));
  }

  public Collection<History> histories() {
    return histories.values();
  }

  /** Sums up what every client was sent, and when. Call it once, at the end. */
  public long fingerprint() {
    return fingerprint.putLong(federation.scheduler().eventsRun()).hash().asLong();
  }

  /** Promise 2, for a client that has nothing unsaved. */
  public void compare(OpenConversation open) {
    require(
        open.document().content().equals(history(open.id()).contentAt(open.version())),
        "%s: %s has another document at version %d",
        open.id(),
        open.writer().author(),
        open.version());
  }

  @Override
  public void opened(SimulatedNode node, Ledger ledger) {
    trace.add(() -> node + " opens its store at " + ledger.appliedIndex());
    ledger.listenFirst(
        new Ledger.Listener() {
          @Override
          public void applying(Round round) {
            if (DomainLevels.own(round.getFormat()) == Levels.FIRST) {
              outdated.add(ledger.domain());
            }
          }

          @Override
          public void appended(ConversationCopy copy, Segment segment) {
            trace.add(() -> node + " has " + copy.id() + " to " + segment.end());
            if (!isLeftBehind(node, ledger)) {
              History history = history(copy.id());
              segment.versions().forEach(version -> history.applied(ledger.domain(), version));
            }
          }

          @Override
          public void refused(ConversationCopy copy, FederationProto.Refusal refusal) {
            trace.add(() -> node + " refuses " + Trace.describe(refusal));
            if (copy.hosted() && !isLeftBehind(node, ledger)) {
              var verdict = new History.Verdict(refusal.getCode(), copy.version());
              history(copy.id())
                  .refusedByHost(Refusals.writer(refusal), refusal.getNumber(), verdict);
            } else if (refusal.getCode().equals(Refusal.OUTDATED) && !isLeftBehind(node, ledger)) {
              history(copy.id()).wishRefused(Refusals.writer(refusal), refusal.getNumber());
            }
          }

          @Override
          public void stopChanged(ConversationCopy copy) {
            var stop = copy.stop();
            if (stop != null && !isLeftAtRaise(copy.id(), stop)) {
              throw new BrokenPromise(node + " stopped " + copy.id() + ": " + stop.getReason());
            }
          }
        });
  }

  /** Whether a host may have given the domain nothing, because it came after a raise. */
  public boolean mayBeLeftOut(History history, String domain) {
    return outdated.contains(domain) && history.cameAfterRaise(domain);
  }

  /** The one stop between honest domains. Convergence shows that it ends with the upgrade. */
  private boolean isLeftAtRaise(String id, Stop stop) {
    return history(id).isRaise(stop.getCut().getBadVersion());
  }

  /** It may commit the end of its log. A client that was shown any of that breaks a promise. */
  private boolean isLeftBehind(SimulatedNode node, Ledger ledger) {
    var stamp = node.shards().map().stamp();
    return restores(ledger.domain()) > 0
        && ledger.shard() != ShardMap.ROOT
        && node.shards().map().shard(ledger.shard()) == null
        && !OwnMap.names(stamp, Epochs.setup(ledger.store()));
  }

  @Override
  public ClientListener client(String address) {
    return new ClientWatch(this, address);
  }

  @Override
  public void restored(String domain) {
    restores.merge(domain, 1, Integer::sum);
    histories.values().forEach(history -> history.restored(domain));
  }

  Trace trace() {
    return trace;
  }

  int restores(String domain) {
    return restores.getOrDefault(domain, 0);
  }

  void saw(String address, ServerMessage message) {
    trace.add(() -> address + " gets " + Trace.describe(message));
    fingerprint
        .putLong(federation.scheduler().nanos())
        .putString(address, UTF_8)
        .putBytes(message.toByteArray());
  }
}
