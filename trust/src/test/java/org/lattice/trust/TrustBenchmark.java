package org.lattice.trust;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.lattice.trust.folder.FederationFolders;
import org.lattice.trust.folder.FileKeyring;
import org.lattice.trust.folder.TlsKeys;
import org.lattice.trust.proto.TrustProto.Proof;
import org.lattice.trust.testing.TestFederation;

/** Prints what keys and seals cost: {@code generate|start|steady DIR}. */
final class TrustBenchmark {
  private static final List<String> DOMAINS =
      IntStream.range(0, 200).mapToObj(i -> "d" + i + ".example").toList();
  private static final String A = DOMAINS.get(0);
  private static final String B = DOMAINS.get(1);
  private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[500]);

  private static long seed;

  private TrustBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[1]);
    switch (args[0]) {
      case "generate" ->
          once(
              "folders of 200 domains",
              () -> {
                FederationFolders.generate(dir, DOMAINS, List.of());
                return dir;
              });
      case "start" -> start(dir);
      default -> steady(dir);
    }
  }

  private static void start(Path dir) throws Exception {
    FileKeyring a = once("open keyring", () -> FileKeyring.open(dir.resolve(A)));
    once("open TLS keys", () -> TlsKeys.open(dir.resolve(A), "node0"));
    FileKeyring b = FileKeyring.open(dir.resolve(B));
    Seals sender = seals(a, b);
    Seals receiver = seals(b, a);
    once("first frame", () -> receiver.open(A, seal(sender)));
    for (int round = 1; round <= 5; round++) {
      once(
          "20,000 frames, round " + round,
          () ->
              IntStream.range(0, 20_000)
                  .filter(_ -> receiver.open(A, seal(sender)) instanceof Seals.Opened.Payload)
                  .sum());
    }
    List<byte[]> hellos = new ArrayList<>();
    for (String domain : DOMAINS.subList(2, 22)) {
      hellos.add(Frames.hello(FileKeyring.open(dir.resolve(domain)).own(), true));
    }
    once(
        "meet 20 domains",
        () ->
            IntStream.range(0, 20)
                .mapToObj(i -> sender.open(DOMAINS.get(i + 2), hellos.get(i)))
                .toList());
  }

  private static void steady(Path dir) throws Exception {
    FileKeyring a = FileKeyring.open(dir.resolve(A));
    FileKeyring b = FileKeyring.open(dir.resolve(B));
    Seals sender = seals(a, b);
    Seals receiver = seals(b, a);
    repeat("seal 500 bytes", () -> seal(sender));
    repeat("seal and open", () -> receiver.open(A, seal(sender)));
    byte[] frame = seal(sender);
    repeat("drop a second copy", () -> receiver.open(A, frame));
    byte[] hello = sender.hello(false);
    repeat("repeated hello", () -> receiver.open(A, hello));

    List<ByteString> leaves =
        IntStream.range(0, 32)
            .mapToObj(i -> ByteString.copyFrom(Hashing.sha256().hashInt(i).asBytes()))
            .toList();
    ByteString leaf = leaves.getFirst();
    repeat("sign 1 leaf", () -> a.sign(List.of(leaf)));
    repeat("sign 32 leaves", () -> a.sign(leaves));
    Proof proof = a.sign(leaves).getFirst();
    Proof other = a.sign(List.of(leaf)).getFirst();
    byte[] message = MerkleTree.signedMessage(a.own().id(), new MerkleTree(List.of(leaf)).root());
    repeat("check a signature", () -> a.own().signed(message, other.getSignature()));
    var verifier = new Verifier();
    repeat("check a leaf of a known root", () -> verifier.verify(a.own(), leaf, proof));
    repeat("reload, nothing changed", a::reload);
    repeat("hash a password", () -> Passwords.hash("password"));
    repeat("test federation of 3, all admitted", TrustBenchmark::testFederation);
  }

  private static long testFederation() {
    var federation = new TestFederation(seed++);
    List<Keyring> keyrings = DOMAINS.stream().limit(3).map(federation::keyring).toList();
    return keyrings.stream().filter(keyring -> keyring.vouches(keyring.own(), 0)).count();
  }

  private static Seals seals(Keyring own, Keyring peer) {
    var seals = new Seals(own, new SecureRandom(), System::currentTimeMillis);
    seals.learn(peer.own());
    return seals;
  }

  private static byte[] seal(Seals sender) {
    return requireNonNull(sender.seal(B, PAYLOAD));
  }

  private static <T> T once(String name, Callable<T> work) throws Exception {
    long start = System.nanoTime();
    T result = work.call();
    System.out.printf("%-36s %9.1f ms%n", name, (System.nanoTime() - start) / 1e6);
    return result;
  }

  /** The median of five one-second rounds, after two to warm up. */
  private static void repeat(String name, Callable<?> work) throws Exception {
    double[] micros = new double[7];
    for (int round = 0; round < micros.length; round++) {
      long start = System.nanoTime();
      long calls = 0;
      for (; System.nanoTime() - start < 1_000_000_000; calls++) {
        requireNonNull(work.call());
      }
      micros[round] = (System.nanoTime() - start) / 1e3 / calls;
    }
    Arrays.sort(micros, 2, 7);
    System.out.printf("%-36s %9.2f us%n", name, micros[4]);
  }
}
