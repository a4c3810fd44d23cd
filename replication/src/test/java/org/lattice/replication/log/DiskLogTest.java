package org.lattice.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Disk;
import org.lattice.platform.Storage;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedNetwork;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.scope.LogMemory;
import org.lattice.replication.scope.Scope;

class DiskLogTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedStorage disk = new SimulatedStorage(scheduler);
  private SimulatedProcess process = scheduler.newProcess("first");

  private DiskLog reopen(Position settled) {
    process.vanish();
    disk.losePower();
    process = scheduler.newProcess("node");
    Storage storage = disk.mount(process);
    var siblings = new SimulatedNetwork(scheduler, 3).attach(0, 0, process);
    Scope scope =
        new Scope(
            new Scope.World(0, 3, process, siblings, storage, new LogMemory(LogMemory.USUAL_BYTES)),
            cause -> {
              throw new AssertionError(cause);
            });
    LogFiles files = new LogFiles(storage.disk());
    files.scan();
    return new DiskLog(scope, files, settled, 1024, scheduler.random());
  }

  private static Entry entry(long index, int term) {
    return new Entry(index, term, ByteString.copyFromUtf8((index + "/" + term).repeat(40)));
  }

  private void fill(DiskLog log, long from, long to, int term) {
    for (long index = from; index <= to; index++) {
      log.append(entry(index, term), 0);
      log.write();
      scheduler.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void replacedEntriesStayReplaced() {
    DiskLog log = reopen(Position.START);
    fill(log, 1, 30, 1);
    fill(log, 5, 6, 2);
    log = reopen(Position.START);
    assertThat(log.last()).isEqualTo(6);
    assertThat(List.of(log.read(4), log.read(5))).containsExactly(entry(4, 1), entry(5, 2));
  }

  @Test
  void aReplacementIsNotDurableBecauseWhatItReplacedWas() {
    DiskLog log = reopen(Position.START);
    fill(log, 1, 3, 1);
    List<Long> reported = new ArrayList<>();
    log.onDurable(() -> reported.add(log.durable()));
    log.append(entry(4, 1), 0);
    log.write();
    log.append(entry(2, 2), 0);
    log.write();
    assertThat(log.durable()).isEqualTo(1);
    scheduler.runFor(Duration.ofMillis(100));
    assertThat(reported).containsExactly(1L, 2L);
  }

  @Test
  void reusedFilesDoNotBringBackOldRecords() {
    DiskLog log = reopen(Position.START);
    fill(log, 1, 40, 1);
    log.compact(35);
    int fileCount = disk.disk().list().size();
    fill(log, 41, 52, 1);
    log = reopen(new Position(35, 1));
    assertThat(log.last()).isEqualTo(52);
    assertThat(log.read(36)).isEqualTo(entry(36, 1));
    assertThat(disk.disk().list().size()).isLessThanOrEqualTo(fileCount);
  }

  @Test
  void aLogThatTheStoreHasOvertakenStartsAfresh() {
    fill(reopen(Position.START), 1, 10, 1);
    DiskLog log = reopen(new Position(8, 2));
    assertThat(log.position(log.last())).isEqualTo(new Position(8, 2));
  }

  @Test
  void aLaterFormatIsRefusedAndKept() {
    fill(reopen(Position.START), 1, 2, 1);
    Disk.File file = disk.disk().open("segment-0");
    ByteBuffer header = file.read(0, SegmentFormat.HEADER_BYTES).putInt(4, 2);
    Checksums.seal(header.position(SegmentFormat.HEADER_BYTES - Checksums.BYTES), 0);
    file.write(0, header.flip());
    file.sync();
    assertThatThrownBy(() -> reopen(Position.START))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("segment-0 has format 2");
    assertThat(disk.disk().list()).contains("segment-0");
  }

  @Test
  void aStoreWithRowsButNoMarkIsHalfACopy() {
    MemoryStore store = MemoryStore.opened();
    store.write(new Store.Batch().put(new byte[] {1}, new byte[] {1}));
    assertThatThrownBy(() -> SettledMark.recover(store)).hasMessageContaining("unfinished copy");
  }
}
