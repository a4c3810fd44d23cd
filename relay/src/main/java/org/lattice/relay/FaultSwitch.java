package org.lattice.relay;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.relay.fault.Faults;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.proto.ControlRequest;
import org.lattice.relay.proto.SavedFaults;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes a shard's faults if its configuration allows, and remembers them across a restart. */
final class FaultSwitch {
  private static final Logger log = LoggerFactory.getLogger(FaultSwitch.class);
  private static final int FORMAT = 1;

  private final boolean allowed;
  private final @Nullable Path file;
  private final Consumer<Faults> shard;
  private Faults faults = Faults.NONE;

  FaultSwitch(RelayConfig.FaultPolicy policy, int number, Consumer<Faults> shard) {
    Path folder = policy.rememberIn();
    this.allowed = policy.allow();
    this.file = allowed && folder != null ? folder.resolve("shard-" + number + ".faults") : null;
    this.shard = shard;
  }

  void restore() throws IOException {
    if (file == null || !Files.exists(file)) {
      return;
    }
    try {
      SavedFaults saved = SavedFaults.parseFrom(Files.readAllBytes(file));
      if (saved.getFormat() != FORMAT) {
        throw new IOException("its format is " + saved.getFormat() + ", not " + FORMAT);
      }
      faults = new Faults(Impairment.decode(saved.getImpairment()), saved.getDownMap());
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(file + " cannot be read; delete it to start without faults: " + e, e);
    }
    log.warn("Injecting the faults remembered in {}", file);
    shard.accept(faults);
  }

  /** Returns why the change was refused, or an empty string. */
  String apply(ControlRequest request) {
    if (request.getChangeCase() == ControlRequest.ChangeCase.CHANGE_NOT_SET) {
      return "";
    }
    if (!allowed) {
      return "fault injection is off; set allow = true under [faults]";
    }
    try {
      Faults next = changed(request);
      save(next);
      faults = next;
    } catch (IllegalArgumentException e) {
      return String.valueOf(e.getMessage());
    } catch (IOException e) {
      return "cannot remember the faults: " + e;
    }
    shard.accept(faults);
    return "";
  }

  private Faults changed(ControlRequest request) {
    return switch (request.getChangeCase()) {
      case IMPAIR -> faults.impair(Impairment.decode(request.getImpair()));
      case LINK_DOWN ->
          faults.linkDown(request.getLinkDown().getDomainsList(), request.getLinkDown().getHold());
      case HEAL -> faults.heal(request.getHeal().getDomainsList());
      case CHANGE_NOT_SET -> faults;
    };
  }

  /** Not synced: it has to outlive the process, not the machine. */
  private void save(Faults next) throws IOException {
    if (file == null) {
      return;
    }
    SavedFaults saved =
        SavedFaults.newBuilder()
            .setFormat(FORMAT)
            .setImpairment(next.impairment().encode())
            .putAllDown(next.down())
            .build();
    Files.createDirectories(file.toAbsolutePath().getParent());
    Path draft = Files.write(file.resolveSibling(file.getFileName() + ".new"), saved.toByteArray());
    Files.move(draft, file, ATOMIC_MOVE);
  }
}
