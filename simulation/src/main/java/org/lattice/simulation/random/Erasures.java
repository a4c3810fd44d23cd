package org.lattice.simulation.random;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.simulation.check.BrokenPromise.require;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lattice.client.OpenConversation;
import org.lattice.document.Blanks;
import org.lattice.document.Entry;
import org.lattice.document.Names;
import org.lattice.domain.admin.Records;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.domain.service.Services;
import org.lattice.platform.StorageException;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.check.History;

/**
 * In some runs users and operators erase messages, and operators place and release holds. In the
 * end every store must have the blank history, and nothing may be hidden any longer.
 */
final class Erasures {
  private static final int RUNS_PER_ERASING = 4;
  private static final int STEPS_PER_TRY = 8;
  private static final int STEPS_PER_HOLD = 30;
  private static final Duration LIMIT = Duration.ofMinutes(15);

  private final World world;
  private final Dice dice;
  private final boolean erasing;

  Erasures(World world, Dice dice) {
    this.world = world;
    this.dice = dice;
    this.erasing = dice.oneIn(RUNS_PER_ERASING);
  }

  boolean erases() {
    return erasing;
  }

  void step(List<Device> devices) {
    if (erasing && dice.oneIn(STEPS_PER_HOLD)) {
      boolean holds = dice.oneIn(2);
      SimulatedNode node = dice.pick(dice.pick(world.domains()).nodes());
      call(node, () -> hold(new Records(node.domain()), holds));
    }
    Device device = dice.pick(devices);
    if (erasing && dice.oneIn(STEPS_PER_TRY) && !device.editable().isEmpty()) {
      erase(device.address(), dice.pick(device.editable()));
    }
  }

  /** Call it once all has converged. */
  void check() {
    if (!erasing) {
      return;
    }
    long deadline = world.federation().scheduler().nanos() + LIMIT.toNanos();
    for (Optional<String> left = left(); left.isPresent(); left = left()) {
      require(
          world.federation().scheduler().nanos() < deadline,
          "%s after healing, %s",
          LIMIT,
          left.get());
      for (SimulatedDomain domain : world.domains()) {
        SimulatedNode node = domain.leader();
        call(node, () -> hold(new Records(node.domain()), false));
      }
      world.federation().runFor(Duration.ofSeconds(10));
    }
    for (History history : world.checker().histories()) {
      world.tally().add("messages erased", history.erased().messages().size());
    }
  }

  private static CompletableFuture<Boolean> hold(Records records, boolean holds) {
    return holds
        ? records.hold(LegalHolds.EVERYTHING, "", 0)
        : records.release(LegalHolds.EVERYTHING);
  }

  private void erase(String address, OpenConversation open) {
    String id = open.id();
    MessageChoice.Builder choice = MessageChoice.newBuilder();
    if (open.document().messageCount() == 0 || dice.oneIn(4)) {
      choice.setAuthor(address).setDeleted(dice.oneIn(2));
    } else {
      choice.addIds(dice.pick(open.document().messages()).id());
    }
    boolean operator = dice.oneIn(2);
    String domain = operator ? Names.hostOf(id) : Names.domainOf(address);
    SimulatedNode node = dice.pick(world.federation().domain(domain).nodes());
    world.trace().add(() -> node + " is asked to erase messages of " + id);
    call(
        node,
        () ->
            operator
                ? new Records(node.domainOf(id)).eraseMessages(id, choice.build(), true)
                : new OwnersErasure(node.domainOf(id), address, id).messages(choice.build(), true));
  }

  /** It may fail, as anyone's call may. */
  private static void call(SimulatedNode node, Supplier<CompletableFuture<?>> call) {
    node.process()
        .execute(
            () -> {
              var _ = completedFuture(call).thenCompose(Supplier::get);
            });
  }

  private Optional<String> left() {
    for (History history : world.checker().histories()) {
      for (SimulatedDomain domain : world.domains()) {
        // Without its old data, a domain that has left cannot know what a restore has brought back.
        boolean unaware =
            world.checker().restores(domain.name()) > 0
                && history.readable(domain.name()) < history.erased().mark();
        for (SimulatedNode node : domain.nodes()) {
          if (history.erased().mark() > 0 && !unaware && hasErasedText(node, history)) {
            return Optional.of(node + " still has erased text of " + history.id());
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasErasedText(SimulatedNode node, History history) {
    String id = history.id();
    Services services = node.servesEveryShard() ? node.domainOf(id).services() : null;
    if (services == null || !services.ledger().holds(id)) {
      return false;
    }
    try {
      Ledger ledger = services.ledger();
      ConversationCopy copy = ledger.conversation(id);
      for (long at = 0; at < copy.version(); ) {
        for (Version version : ledger.histories().after(copy, at).versionsAfter(at)) {
          long number = ++at;
          Entry entry = version.entry();
          if (history.erased().covers(number)
              && !entry.equals(
                  Blanks.of(entry, message -> history.erased().covers(number, message)))) {
            return true;
          }
        }
      }
      return copy.hiddenBefore() > 0;
    } catch (StorageException _) {
      return true; // The node repairs damage once a read has uncovered it.
    }
  }
}
