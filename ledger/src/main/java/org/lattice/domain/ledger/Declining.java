package org.lattice.domain.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * The departure that a server makes for an account which someone blocked has added. Its base is
 * that invitation, and its writer's id comes from the base's hash and any heir. So every try, by
 * any leader, is the same delta, and a host can tell it from one that the user made.
 */
public final class Declining {
  /** Bounds what one delta makes a host read. */
  private static final int MOST_VERSIONS_READ = 10_000;

  private Declining() {}

  public static Delta of(String address, long version, ByteString hash, @Nullable String heir) {
    List<Op> ops = Departures.ops(address, heir);
    return Delta.of(
        new WriterId(address, writer(hash, heir)), 1, version, hash, ByteString.EMPTY, ops);
  }

  public static boolean is(Delta delta) {
    return Departures.is(delta)
        && delta.writer().id() == writer(delta.baseHash(), Departures.heirOf(delta));
  }

  /** At the host. {@code ordered} are the versions that the copy has yet to be given. */
  static void check(Histories histories, ConversationCopy copy, List<Version> ordered, Delta delta)
      throws Refusal {
    long base = delta.baseVersion();
    if (base == 0 || base > copy.version) {
      return;
    }
    String guest = delta.writer().author();
    String declined =
        histories.after(copy, base - 1).versionsAfter(base - 1).getFirst().writer().author();
    Predicate<Version> invites =
        version -> !version.writer().author().equals(declined) && sets(version, guest);
    boolean invited = ordered.stream().anyMatch(invites);
    long at = Math.max(base, copy.version - MOST_VERSIONS_READ);
    while (!invited && at < copy.version) {
      Segment segment = histories.after(copy, at);
      invited = segment.versionsAfter(at).stream().anyMatch(invites);
      at = segment.end();
    }
    if (invited) {
      throw new Refusal(Refusal.FORBIDDEN, "Someone else has invited " + guest + " since.");
    }
  }

  /** The last version that gives the guest a role, from that one on. */
  public static long lastInvitation(
      Ledger ledger, ConversationCopy copy, String guest, long first) {
    long last = first;
    for (long at = first; at < copy.version; ) {
      Segment segment = ledger.histories().after(copy, at);
      for (Version version : segment.versionsAfter(at)) {
        last = sets(version, guest) ? version.number() : last;
      }
      at = segment.end();
    }
    return last;
  }

  private static boolean sets(Version version, String guest) {
    return version.entry().ops().stream()
        .anyMatch(op -> op instanceof Op.SetParticipant set && set.address().equals(guest));
  }

  private static long writer(ByteString hash, @Nullable String heir) {
    long ofHeir = heir == null ? 0 : Hashing.sha256().hashString(heir, UTF_8).asLong();
    return Math.max(1, (hash.asReadOnlyByteBuffer().getLong() ^ ofHeir) & Limits.MAX_INTEGER);
  }
}
