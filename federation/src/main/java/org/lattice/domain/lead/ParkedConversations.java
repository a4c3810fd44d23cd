package org.lattice.domain.lead;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Parking;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.ParkingProto.Parked;
import org.lattice.domain.proto.ParkingProto.Unpark;
import org.lattice.domain.proto.ParkingProto.WentOn;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.replication.ReplicatedLog;

/**
 * Finds out whether the siblings have {@linkplain Parking parked} what this replica has. If all
 * have, at one entry, the operator may bring the conversation back. If one has gone on with it,
 * that one may have called more of it saved, so this replica has diverged, even if it leads.
 */
public final class ParkedConversations implements Feature, Ledger.Listener {
  private static final long REPORT_NANOS = SECOND;
  private static final long HEARD_NANOS = 3 * REPORT_NANOS;

  private final int siblings;
  private final Loop loop;
  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Leadership leadership;
  private final Agreement agreement;
  private final Alarm report;

  /** By conversation and sibling, those that have parked it at the same entry. */
  private final Map<String, Map<Integer, Heard>> alike = new HashMap<>();

  private final Map<String, WentOn> wentOn = new HashMap<>();

  private final ListMultimap<String, CompletableFuture<Void>> resuming = ArrayListMultimap.create();

  private record Heard(Parked parked, long nanos) {}

  public ParkedConversations(
      Settings settings,
      Loop loop,
      ReplicatedLog log,
      Ledger ledger,
      Leadership leadership,
      Agreement agreement) {
    this.siblings = settings.nodeUrls().size() - 1;
    this.loop = loop;
    this.log = log;
    this.ledger = ledger;
    this.leadership = leadership;
    this.agreement = agreement;
    this.report = new Alarm(loop, this::report);
  }

  /** A conversation is parked only by opening the ledger again. */
  @Override
  public void open() {
    if (!ledger.parking().all().isEmpty()) {
      ledger.listen(this);
      report.after(0);
    }
  }

  /** Until it serves, this replica may be behind, or of another history. */
  public void heard(int sibling, Note note) {
    if (!log.status().serving()) {
      return;
    }
    Note.Builder answer = Note.newBuilder();
    for (Parked theirs : note.getParkedList()) {
      String id = theirs.getConversation();
      Parked own = ledger.parking().of(id);
      if (own != null && own.getIndex() == theirs.getIndex()) {
        alike
            .computeIfAbsent(id, _ -> new HashMap<>())
            .put(sibling, new Heard(theirs, loop.nanos()));
      } else if (ledger.holds(id)
          && theirs.getIndex() <= (own == null ? ledger.appliedIndex() : own.getIndex())) {
        answer
            .addWentOnBuilder()
            .setConversation(id)
            .setIndex(theirs.getIndex())
            .setAppliedIndex(ledger.appliedIndex());
      }
    }
    if (answer.getWentOnCount() > 0) {
      leadership.tellSiblings(answer);
    }
    for (WentOn word : note.getWentOnList()) {
      Parked own = ledger.parking().of(word.getConversation());
      if (own != null && own.getIndex() == word.getIndex()) {
        wentOn.putIfAbsent(word.getConversation(), word);
      }
    }
  }

  /** The operator's word, for a conversation that this replica has parked. */
  public CompletableFuture<Void> resume(Parked own) {
    List<Parked> theirs = alikeNow(own);
    if (theirs.size() < siblings) {
      return failedFuture(
          new UnavailableException(
              "every node with a copy must say that it has parked "
                  + own.getConversation()
                  + " too, since one may have saved more of it. Start or replace the others"));
    }
    if (ledger.format() < Parking.FIRST_FORMAT) {
      return failedFuture(
          new UnavailableException("this needs the domain's upgrade to be finished"));
    }
    long before =
        theirs.stream()
            .mapToLong(Parked::getAppliedBefore)
            .reduce(own.getAppliedBefore(), Math::max);
    // The replica starts afresh at that entry, before the request itself would be answered.
    CompletableFuture<Void> done = new CompletableFuture<>();
    resuming.put(own.getConversation(), done);
    var _ =
        leadership
            .request(
                Command.newBuilder()
                    .setConversation(own.getConversation())
                    .setUnpark(
                        Unpark.newBuilder().setIndex(own.getIndex()).setAppliedBefore(before))
                    .build())
            .exceptionally(
                failure -> {
                  resuming.remove(own.getConversation(), done);
                  done.completeExceptionally(failure);
                  return null;
                });
    return done;
  }

  @Override
  public void applied(Command command) {
    if (command.hasUnpark()) {
      resuming.removeAll(command.getConversation()).forEach(done -> done.complete(null));
    }
  }

  private List<Parked> alikeNow(Parked own) {
    return alike.getOrDefault(own.getConversation(), Map.of()).values().stream()
        .filter(heard -> loop.nanos() - heard.nanos() <= HEARD_NANOS)
        .map(Heard::parked)
        .toList();
  }

  private void report() {
    for (Parked own : ledger.parking().all()) {
      String id = own.getConversation();
      WentOn word = wentOn.get(id);
      // The sibling may have gone on by an Unpark, which this replica has yet to apply.
      if (word != null && word.getAppliedIndex() <= ledger.appliedIndex()) {
        wentOn.remove(id);
        agreement.setDiverged(id, true);
      } else if (word == null && alikeNow(own).size() == siblings) {
        agreement.setDiverged(id, false);
      }
    }
    leadership.tellSiblings(Note.newBuilder().addAllParked(ledger.parking().all()));
    report.after(REPORT_NANOS);
  }
}
