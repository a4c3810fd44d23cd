package org.lattice.simulation.check;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.Attachment;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;

/**
 * A file that a domain confirmed stays on all of its copies, unless that domain is restored. One
 * that the text names reaches every participant, if any of them can get it.
 */
public final class FileCheck {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  private final Federation federation;
  private final Checker checker;
  private final List<Kept> files = new ArrayList<>();

  /** {@code restores} is how many its domain had been through. */
  private record Kept(
      History history, String domain, int restores, String digest, ByteString bytes) {}

  public FileCheck(Federation federation, Checker checker) {
    this.federation = federation;
    this.checker = checker;
  }

  public void confirmed(String conversation, String domain, String digest, ByteString bytes) {
    files.add(
        new Kept(checker.history(conversation), domain, checker.restores(domain), digest, bytes));
  }

  /** Call it once all has converged. Returns how many downloads it compared. */
  public long run() {
    return List.copyOf(files).stream().mapToLong(this::check).sum();
  }

  private long check(Kept file) {
    History history = file.history();
    Map<String, Boolean> found = new TreeMap<>();
    for (SimulatedDomain domain : federation.domains()) {
      Optional<String> reader =
          history.document().participants().keySet().stream()
              .filter(address -> Names.isAt(address, domain.name()) && !Group.is(address))
              .min(comparingLong(history::addedAt));
      for (int seat = 0; reader.isPresent() && seat < ShardMap.SEATS; seat++) {
        String where =
            "%s: file %s at seat %d of %s"
                .formatted(history.id(), file.digest(), seat, domain.name());
        int asked = seat;
        Optional<ByteString> bytes =
            Answers.await(federation, where, () -> download(domain, asked, reader.get(), file));
        boolean has = bytes.isPresent();
        require(!has || bytes.get().equals(file.bytes()), "%s has other bytes", where);
        require(
            has
                || !mustKeep(domain, file)
                || history.isErased(file.digest())
                || isKeptFrom(reader.get(), domain, seat, file),
            "%s is lost",
            where);
        found.put(domain.name() + "/" + seat, has);
      }
    }
    require(
        !found.containsValue(true)
            || !found.containsValue(false)
            || Attachment.find(history.document(), file.digest()) == null,
        "%s: only some get file %s: %s",
        history.id(),
        file.digest(),
        found);
    return found.values().stream().filter(has -> has).count();
  }

  /** Whether the copy has it, but the reader came later, and has never had it in the text. */
  private static boolean isKeptFrom(String reader, SimulatedDomain domain, int seat, Kept file) {
    String id = file.history().id();
    Services services = requireNonNull(copy(domain, seat, id).services());
    long added = file.history().addedAt(reader);
    return added > 1
        && !file.history()
            .holdsSomeTimeFrom(added, then -> Attachment.find(then, file.digest()) != null)
        && FileRows.find(services.ledger().store(), id, file.digest()) != null;
  }

  private static Domain copy(SimulatedDomain domain, int seat, String id) {
    ShardMap.Shard shard = domain.leader().shards().map().holding(ShardKey.of(id, domain.name()));
    return domain.nodes().get(shard.nodes().get(seat)).domainOf(id);
  }

  private boolean mustKeep(SimulatedDomain domain, Kept file) {
    return domain.name().equals(file.domain())
        && checker.restores(file.domain()) == file.restores();
  }

  private static CompletableFuture<Optional<ByteString>> download(
      SimulatedDomain domain, int seat, String reader, Kept file) {
    String id = file.history().id();
    var access = new FileAccess(copy(domain, seat, id), reader, id);
    return access
        .find(file.digest(), PATIENCE_NANOS)
        .thenCompose(row -> read(access, row, ByteString.EMPTY))
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof DeniedException denied
                        && denied.code().equals(DeniedException.NOT_FOUND)
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure));
  }

  private static CompletableFuture<ByteString> read(
      FileAccess access, FileRow row, ByteString before) {
    return before.size() >= row.getSize()
        ? completedFuture(before)
        : access
            .read(row, before.size())
            .thenCompose(more -> read(access, row, before.concat(more)));
  }
}
