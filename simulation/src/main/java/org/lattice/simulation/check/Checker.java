package org.lattice.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Prerequisite;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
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

  /** The domains that were ever restored or overridden. */
  private final Set<String> wentBack = new HashSet<>();

  private final List<String> toldAmbiguous = new ArrayList<>();
  private final LevelWatch levels;
  private final Teams teams;
  private final Hasher fingerprint = Hashing.murmur3_128().newHasher();

  /** Starts to watch a federation that has not run yet. */
  public Checker(Federation federation, Trace trace) {
    this.federation = federation;
    this.trace = trace;
    this.levels = new LevelWatch(this::nanos);
    this.teams = new Teams(this::nanos, histories.values());
    federation.observe(this);
  }

  public History history(String conversation) {
    return histories.computeIfAbsent(
        conversation,
        id ->
            new History(id, federation::isEnrolled, levels::wasEverOld, wentBack::contains, teams));
  }

  public Teams teams() {
    return teams;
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
        history(open.id()).isEnded()
            || history(open.id()).isContentAt(open.version(), open.document().content()),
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
            levels.applying(node, ledger, round);
          }

          @Override
          public void appended(ConversationCopy copy, Segment segment) {
            trace.add(() -> node + " has " + copy.id() + " to " + segment.end());
            if (!isLeftBehind(node, ledger) && !history(copy.id()).isEnded()) {
              History history = history(copy.id());
              segment.versions().forEach(version -> history.applied(ledger.domain(), version));
            }
          }

          @Override
          public void refused(ConversationCopy copy, FederationProto.Refusal refusal) {
            trace.add(() -> node + " refuses " + Trace.describe(refusal));
            if (!isLeftBehind(node, ledger) && !history(copy.id()).isEnded()) {
              judge(ledger, copy, refusal);
            }
          }

          @Override
          public void erased(ConversationCopy copy) {
            if (copy.isErased()) {
              history(copy.id()).end();
            }
          }

          @Override
          public void stopChanged(ConversationCopy copy) {
            var stop = copy.stop();
            if (stop != null
                && !history(copy.id()).isEnded()
                && !isLeftAtRaise(ledger.domain(), copy.id(), stop)) {
              throw new BrokenPromise(node + " stopped " + copy.id() + ": " + stop.getReason());
            }
          }
        });
  }

  private void judge(Ledger ledger, ConversationCopy copy, FederationProto.Refusal refusal) {
    History history = history(copy.id());
    WriterId writer = Refusals.writer(refusal);
    if (refusal.getCode().equals(Refusal.OUTDATED)
        && !history.isRefusedFrom(writer, refusal.getNumber())
        && history.wantsKnownLevel(writer, refusal.getNumber())) {
      levels.checkNamed(ledger, refusal);
    }
    if (copy.hosted()) {
      var verdict = new History.Verdict(refusal.getCode(), copy.version());
      history.refusedByHost(writer, refusal.getNumber(), verdict);
    } else if (refusal.getCode().equals(Refusal.OUTDATED)) {
      history.wishRefused(writer, refusal.getNumber());
    } else if (refusal.getCode().equals(Prerequisite.REFUSED)) {
      history.prerequisiteRefused(writer, refusal.getNumber());
    } else if (refusal.getCode().equals(Refusal.TOO_LARGE)) {
      history.excessRefused(writer, refusal.getNumber());
    } else if (refusal.getCode().equals(Refusal.NOT_PARTICIPANT)
        && history.groups().isUsed()
        && teams.wasRestored(ledger.domain())) {
      history.memberRefused(writer, refusal.getNumber());
    }
  }

  /** Whether its host may have given the domain nothing since then, as it came after a raise. */
  boolean wasLeftOut(History history, String domain, long sinceNanos) {
    return history.cameAfterRaise(domain) && levels.wasOldSince(domain, sinceNanos);
  }

  /** The one stop between honest domains. Convergence shows that it ends with the upgrade. */
  private boolean isLeftAtRaise(String domain, String id, Stop stop) {
    return levels.wasEverOld(domain)
        && (history(id).isRaise(stop.getCut().getBadVersion())
            // Nor can it follow a blank history.
            || (history(id).erased().mark() > 0
                && stop.getReason().contains("upgrade is finished")));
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
    return new ClientWatch(this, address, false);
  }

  /** As {@link #client}, for the Java library, which also keeps changes of access in order. */
  public ClientListener library(String address) {
    return new ClientWatch(this, address, true);
  }

  @Override
  public void restored(String domain) {
    restores.merge(domain, 1, Integer::sum);
    wentBack.add(domain);
    teams.restored(domain);
    histories.values().forEach(history -> history.restored(domain));
  }

  /** For all that it knows, it has lost versions that it had shown. */
  public void overridden(String domain) {
    wentBack.add(domain);
  }

  void toldAmbiguous(String address) {
    toldAmbiguous.add(address);
  }

  /** Whether a server has rightly closed a conversation of theirs as diverged, since last asked. */
  public boolean wasToldDiverged(String address) {
    return toldAmbiguous.remove(address) || teams.wasToldOfLoss(address);
  }

  long nanos() {
    return federation.scheduler().nanos();
  }

  Trace trace() {
    return trace;
  }

  public int restores(String domain) {
    return restores.getOrDefault(domain, 0);
  }

  void saw(String address, ServerMessage message) {
    trace.add(() -> address + " gets " + Trace.describe(message));
    fingerprint.putLong(nanos()).putString(address, UTF_8).putBytes(message.toByteArray());
  }
}
