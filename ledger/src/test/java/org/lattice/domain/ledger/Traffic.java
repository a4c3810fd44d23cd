package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.proto.TrustProto.Proof;
import org.lattice.trust.testing.TestFederation;

/** The log of the first of four domains, whose people all type in each other's conversations. */
final class Traffic {
  static final List<String> DOMAINS = List.of("a.test", "b.test", "c.test", "d.test");
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** How many versions a busy typist's base, and a busy node's view, are behind the host. */
  private static final int LAG = 2;

  private final TestFederation trust;
  private final Random random = new Random(1);
  private final List<Typist> typists = new ArrayList<>();
  private final List<Talk> talks = new ArrayList<>();
  private List<Command> arriving = List.of();
  private long nowMillis = START_MILLIS;

  private static final class Talk {
    final Conversation document;
    final int host;
    final List<Typist> typists = new ArrayList<>();
    final ArrayDeque<Version> recent = new ArrayDeque<>();

    Talk(String id, int host) {
      this.document = Conversation.empty(id);
      this.host = host;
    }
  }

  private static final class Typist {
    final Talk talk;
    final int domain;
    final WriterId writer;
    @Nullable Delta last;

    Typist(Talk talk, int domain, WriterId writer) {
      this.talk = talk;
      this.domain = domain;
      this.writer = writer;
    }
  }

  private record Key(Typist typist, Delta delta) {}

  Traffic(TestFederation trust, int conversations, int typistCount) {
    this.trust = trust;
    for (int i = 0; i < conversations; i++) {
      int host = random.nextInt(DOMAINS.size());
      talks.add(new Talk(DOMAINS.get(host) + "/conversation-" + i, host));
    }
    for (int i = 0; i < typistCount; i++) {
      Talk talk = talks.get(i % conversations);
      Typist typist = typist(talk, random.nextInt(DOMAINS.size()), "person" + i);
      typists.add(typist);
      talk.typists.add(typist);
    }
  }

  /** Those that one of the two nodes with clients has open. */
  List<String> open() {
    return IntStream.range(0, typists.size())
        .filter(i -> i % 2 == 0 && typists.get(i).domain == 0)
        .mapToObj(i -> typists.get(i).talk.document.id())
        .distinct()
        .toList();
  }

  byte[] creations() throws Refusal {
    List<Key> keys = new ArrayList<>();
    for (Talk talk : talks) {
      Typist owner = typist(talk, talk.host, "owner");
      List<Op> ops = new ArrayList<>();
      ops.add(new Op.SetParticipant(owner.writer.author(), Role.OWNER));
      talk.typists.forEach(t -> ops.add(new Op.SetParticipant(t.writer.author(), Role.EDITOR)));
      ops.add(new Op.AddMessage(ScriptedHistory.MESSAGE, 0));
      keys.add(key(owner, 0, talk.document.hash(), ops));
    }
    return round(keys);
  }

  /** The next round, in which so many different typists press a key. */
  byte[] typing(int count) throws Refusal {
    List<Key> keys = new ArrayList<>();
    for (int index : random.ints(0, typists.size()).distinct().limit(count).toArray()) {
      Typist typist = typists.get(index);
      Version base = typist.talk.recent.getFirst();
      int position = typist.last == null ? 0 : (int) typist.last.number();
      String letter = Character.toString('a' + random.nextInt(26));
      List<Op> ops = List.of(ScriptedHistory.insert(position, letter));
      keys.add(key(typist, base.number(), base.hash(), ops));
    }
    return round(keys);
  }

  private Typist typist(Talk talk, int domain, String name) {
    String author = name + "@" + DOMAINS.get(domain);
    return new Typist(talk, domain, new WriterId(author, random.nextLong(1, 1L << 53)));
  }

  private static Key key(Typist typist, long base, ByteString hash, List<Op> ops) {
    Delta last = typist.last;
    Delta delta =
        last == null
            ? Delta.of(typist.writer, 1, base, hash, ByteString.EMPTY, ops)
            : Delta.of(typist.writer, last.number() + 1, base, hash, last.link(), ops);
    typist.last = delta;
    return new Key(typist, delta);
  }

  /** What other hosts order in this round arrives in the next. */
  private byte[] round(List<Key> keys) throws Refusal {
    nowMillis += 10;
    Round.Builder round = Round.newBuilder().setFormat(Stored.FORMAT).addAllCommands(arriving);
    Map<Talk, Segment> pushes = new LinkedHashMap<>();
    for (int domain = 0; domain < DOMAINS.size(); domain++) {
      List<Key> own = ofDomain(keys, domain);
      Iterator<Proof> proofs =
          sign(domain, own.stream().map(k -> Leaves.delta(id(k), k.delta)).toList());
      for (Key key : own) {
        Proof proof = proofs.next();
        submit(key, domain == key.typist.talk.host ? null : proof, round, pushes);
      }
    }
    arriving = new ArrayList<>();
    for (int domain = 1; domain < DOMAINS.size(); domain++) {
      String prefix = DOMAINS.get(domain);
      List<Segment> own =
          pushes.values().stream().filter(s -> s.conversation().startsWith(prefix)).toList();
      Iterator<Proof> heads = sign(domain, own.stream().map(Leaves::head).toList());
      for (Segment segment : own) {
        arriving.add(
            Appends.command(DOMAINS.getFirst(), segment.signed(heads.next()), false, nowMillis));
      }
    }
    return round.build().toByteArray();
  }

  private void submit(
      Key key, @Nullable Proof proof, Round.Builder round, Map<Talk, Segment> pushes)
      throws Refusal {
    Talk talk = key.typist.talk;
    Command.Builder command = Command.newBuilder().setConversation(id(key));
    if (talk.host == 0) {
      Order.Builder order = Order.newBuilder().setDelta(key.delta.bytes()).setTimeMs(nowMillis);
      round.addCommands(command.setOrder(proof == null ? order : order.setProof(proof)));
    } else if (key.typist.domain == 0) {
      long seen = key.delta.baseVersion();
      long unseen =
          talk.recent.stream()
              .filter(v -> v.number() > seen && v.writer().equals(key.typist.writer))
              .count();
      round.addCommands(
          command.setHold(
              Hold.newBuilder()
                  .setDelta(key.delta.bytes())
                  .setSeenVersion(seen)
                  .setSeenNumber(key.delta.number() - 1 - unseen)));
    }
    ByteString before = talk.document.hash();
    Entry entry = talk.document.order(key.delta, nowMillis);
    Version version = new Version(talk.document.version(), entry, talk.document.hash(), proof);
    talk.recent.add(version);
    if (talk.recent.size() > LAG) {
      talk.recent.remove();
    }
    Segment segment = new Segment(id(key), before, List.of(version), null);
    pushes.merge(talk, segment, (first, second) -> Segment.join(List.of(first, second)));
  }

  private static List<Key> ofDomain(List<Key> keys, int domain) {
    return keys.stream().filter(key -> key.typist.domain == domain).toList();
  }

  private static String id(Key key) {
    return key.typist.talk.document.id();
  }

  private Iterator<Proof> sign(int domain, List<ByteString> leaves) {
    return (leaves.isEmpty() ? List.<Proof>of() : trust.keyring(DOMAINS.get(domain)).sign(leaves))
        .iterator();
  }
}
