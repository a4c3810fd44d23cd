package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Commons;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Counter;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Packed;

/**
 * Stored history for members that catch up. Another thread reads it, checks who may have it, and
 * packs it once for all of them, so the loop looks at no conversation. See journal/bundles.md.
 */
public final class ServedPacks {
  private static final int MOST_BYTES = 48 << 20;
  private static final long UNUSED_NANOS = 30 * SECOND;

  private final Loop loop;
  private final Ledger ledger;
  private final Worker aside;
  private final Commons.Stake stake;
  private final Alarm forgetting;
  private final Counter made;
  private @Nullable PackEdition edition;

  /** A domain that asks, and the rule level that it has declared. */
  public record Member(String domain, int level) {
    long readable(Members members, long head) {
      return members.readable(domain, level, head);
    }
  }

  /** One pack, and the size of the entries and signatures that it holds. */
  public record Piece(Packed packed, int versions, int plainBytes) {}

  /** What one member asked for, as far as it is stored and theirs to read. */
  public final class Bundle {
    private final PackEdition source = edition();
    private final List<Piece> pieces = new ArrayList<>();
    private int fresh;

    /** Empty once history has been cut or erased, or the domain has another key. */
    public List<Piece> pieces() {
      return isCurrent(source) ? pieces : List.of();
    }
  }

  /** {@code aside} must not call back once the term is over. */
  public ServedPacks(LeaderTerm term, Worker aside) {
    this.loop = term.loop();
    this.ledger = term.ledger();
    this.aside = aside;
    this.stake = term.buffer("served packs", MOST_BYTES);
    this.forgetting = new Alarm(loop, () -> edition = null);
    this.made = loop.meters().counter("packs_made", "For peers that catch up.");
  }

  /** {@code held} gives, for each conversation, the last version that the member has. */
  public void read(Member member, List<Head> held, Consumer<Bundle> done) {
    Bundle bundle = new Bundle();
    forgetting.after(UNUSED_NANOS);
    aside.submit(
        () -> bundle.fresh = bundle.source.read(member, held, bundle.pieces),
        () -> {
          made.add(bundle.fresh);
          done.accept(bundle);
        },
        failure -> {
          // The log hears of a failed store from the store itself.
          if (!(failure instanceof StorageException)) {
            loop.survive(failure);
          }
          loop.execute(() -> done.accept(bundle));
        });
  }

  private PackEdition edition() {
    if (edition == null || !isCurrent(edition)) {
      edition = new PackEdition(ledger, stake.evenPart(stake.wholeBytes()));
    }
    return edition;
  }

  private boolean isCurrent(PackEdition made) {
    return made.rewrites == ledger.histories().blocks.rewrites()
        && made.erasures == ledger.erasures().begun()
        && made.signer.equals(ledger.signers().own().id());
  }
}
