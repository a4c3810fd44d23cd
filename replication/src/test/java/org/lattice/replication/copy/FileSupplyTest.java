package org.lattice.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Storage;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedNetwork;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;
import org.lattice.replication.proto.ReplicationProto.Slice;
import org.lattice.replication.proto.ReplicationProto.SliceRequest;
import org.lattice.replication.scope.LogMemory;
import org.lattice.replication.scope.Scope;

/** Two moments of an offer that random faults do not line up. */
class FileSupplyTest implements FileSupply.Source {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<Slice.Builder> sent = new ArrayList<>();
  private final FileSupply supply;
  private int era;

  FileSupplyTest() {
    SimulatedProcess process = scheduler.newProcess("donor");
    Storage storage = new SimulatedStorage(scheduler).mount(process);
    storage.store().open();
    var siblings = new SimulatedNetwork(scheduler, 3).attach(0, 0, process);
    Scope scope =
        new Scope(
            new Scope.World(0, 3, process, siblings, storage, new LogMemory(LogMemory.USUAL_BYTES)),
            _ -> {});
    supply = new FileSupply(scope, this, 1024, sent::add);
  }

  @Override
  public DumpBlock.Head describeStore() {
    return DumpBlock.Head.newBuilder().setEra(era).build();
  }

  @Override
  public long settledBytesSince(long index) {
    return 0;
  }

  @Test
  void anImageThatWasMadeAsTheEraChangedIsNotOffered() {
    supply.serve(SliceRequest.getDefaultInstance());
    era++;
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(sent).noneMatch(Slice.Builder::hasOffer);

    supply.serve(SliceRequest.getDefaultInstance());
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(sent.getLast().getOffer().getHead().getEra()).isEqualTo(1);
  }

  @Test
  void aRequestAboutAnotherImageIsUnknown() {
    supply.serve(SliceRequest.getDefaultInstance());
    scheduler.runFor(Duration.ofSeconds(1));
    long image = sent.getLast().getOffer().getImage();
    SliceRequest.Builder request = SliceRequest.newBuilder().setNumber(1);
    assertThat(supply.knows(request.setImage(image).build())).isTrue();
    assertThat(supply.knows(request.setImage(image + 1).build())).isFalse();
  }
}
