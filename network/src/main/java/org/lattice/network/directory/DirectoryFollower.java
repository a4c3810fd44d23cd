package org.lattice.network.directory;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.lattice.network.directory.DirectorySource.Signed;
import org.lattice.network.monitor.Problem;
import org.lattice.trust.folder.DirectoryTrust;
import org.lattice.trust.folder.JoinedDirectory;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.TrustedRoot;
import org.lattice.trust.folder.Watched;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.proto.DirectoryProto.Joined;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's or relay's keys folder up to date with the directory that its operator joined, if
 * any. It only writes a file there, which is picked up like any other change.
 */
public final class DirectoryFollower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryFollower.class);

  private final KeysFolder folder;
  private final InstantSource clock;

  /** Its own, since a fetch may take long, and a revocation by hand must not wait for that. */
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("directory").daemon().factory());

  private @Nullable Watched<State> state;
  private @Nullable DirectorySource source;
  private @Nullable Turn lastTurn;
  private volatile @Nullable Signed last;
  private volatile long offeredNumber;
  private volatile boolean unreached;

  /** Since this process started. */
  private volatile boolean everReached;

  private volatile List<Problem> doubts = List.of();
  private volatile @Nullable String failure;

  private record State(
      String name, Joined joined, DirectoryTrust trust, boolean lacksOwnRevocations) {
    static State of(KeysFolder folder) throws KeysException {
      var files = new JoinedDirectory(folder);
      Joined joined = files.joined().orElse(Joined.getDefaultInstance());
      return new State(
          folder.domain(), joined, DirectoryTrust.of(folder), files.hasMoreOwnRevocations(joined));
    }
  }

  /** There is one fetch for each. */
  private record Turn(Joined joined, long period) {}

  public DirectoryFollower(KeysFolder folder, InstantSource clock) {
    this.folder = folder;
    this.clock = clock;
  }

  /**
   * Before a process opens its keys: fetches a missing or damaged {@code learned.pem}, if it can.
   */
  public static void mend(KeysFolder folder) {
    var files = new JoinedDirectory(folder);
    try {
      if (Files.exists(folder.learnedFile())
          ? files.joined().filter(files::hasDamagedLearning).isPresent()
          : files.isFollowed()) {
        URI url = URI.create(files.following().getUrl());
        files.learn(new DirectorySource(url).fetch(), Instant.now());
        LOG.info("Fetched {}, which was missing or damaged", folder.learnedFile());
      }
    } catch (IOException e) {
      LOG.warn("Cannot fetch {}: {}", folder.learnedFile(), e.getMessage());
    }
  }

  public void start() {
    start(() -> {});
  }

  /** {@code fetched} runs after each good fetch, once the folder has what that taught. */
  public void start(Runnable fetched) {
    thread.execute(this::recall);
    var _ = thread.scheduleWithFixedDelay(() -> look(fetched), 0, 1, SECONDS);
  }

  /** While the directory cannot be fetched, the number after which a file is wanted. Any thread. */
  public OptionalLong wanted() {
    Signed own = last;
    return unreached
        ? OptionalLong.of(Math.max(offeredNumber, own == null ? 0 : own.directory().getNumber()))
        : OptionalLong.empty();
  }

  /** The keeper's signed file, if the one here is after that number. Any thread. */
  public Optional<String> fileAfter(long number) {
    return Optional.ofNullable(last)
        .filter(file -> file.directory().getNumber() > number)
        .map(Signed::text);
  }

  /** Checks and takes a sibling's file, as if it had been fetched. Any thread. */
  public void offer(String text, Runnable taken) {
    thread.execute(
        () -> {
          try {
            Signed file = Signed.open("a sibling's file", text);
            offeredNumber = Math.max(offeredNumber, file.directory().getNumber());
            take(file);
            taken.run();
          } catch (IOException e) {
            LOG.info("A sibling's directory was not taken: {}", e.getMessage());
          }
        });
  }

  /** Names the file here, if this process has itself fetched that or an earlier one. Any thread. */
  public Optional<String> receipt() {
    return everReached
        ? Optional.ofNullable(last).map(DirectoryFollower::nameOf)
        : Optional.empty();
  }

  /** Runs {@code fetched} if a sibling's {@link #receipt} is for the file here. Any thread. */
  public void confirm(String receipt, Runnable fetched) {
    thread.execute(
        () -> {
          Signed file = last;
          try {
            if (file != null && nameOf(file).equals(receipt)) {
              take(file); // One that was only recalled has not been checked.
              fetched.run();
            }
          } catch (IOException e) {
            LOG.debug("The directory that a sibling fetched was not taken", e);
          }
        });
  }

  private static String nameOf(Signed file) {
    byte[] keeper = file.directory().getKeeper().toByteArray();
    return Hashing.sha256().hashBytes(keeper) + " " + file.directory().getNumber();
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  /** Thread-safe. */
  public List<Problem> problems() {
    List<Problem> all = new ArrayList<>(doubts);
    String why = failure;
    if (why != null) {
      all.add(new Problem("the federation's directory cannot be followed", why));
    }
    return all;
  }

  private void look(Runnable fetched) {
    if (state == null && !Files.exists(folder.directoryFile())) {
      return;
    }
    try {
      State now = read();
      if (now.joined().getUrl().isEmpty()) {
        unreached = false;
        failure = null;
        return;
      }
      // A domain's nodes fetch in the same second, so that their files do not differ for long.
      long seconds = clock.instant().getEpochSecond() + now.name().hashCode();
      var turn =
          new Turn(
              now.joined(), Math.floorDiv(seconds, Math.max(1, now.joined().getEverySeconds())));
      if (!turn.equals(lastTurn)) {
        lastTurn = turn;
        unreached = true;
        fetch(URI.create(now.joined().getUrl()));
        unreached = false;
        everReached = true;
        var _ = read();
        failure = null;
        fetched.run();
      }
    } catch (IOException | RuntimeException e) {
      failure = requireNonNullElse(e.getMessage(), e.toString());
    }
  }

  private void fetch(URI url) throws IOException {
    if (source == null || !source.url().equals(url)) {
      source = new DirectorySource(url);
    }
    take(source.fetchSigned());
  }

  private void take(Signed file) throws IOException {
    new JoinedDirectory(folder).learn(file.directory(), clock.instant());
    if (!file.equals(last)) {
      new JoinedDirectory(folder).keepForSiblings(file.text());
      last = file;
      LOG.info("The federation's directory is at number {}", file.directory().getNumber());
    }
  }

  private void recall() {
    try {
      last = Signed.open(folder.fetchedFile().toString(), Files.readString(folder.fetchedFile()));
    } catch (IOException e) {
      LOG.debug("No directory to pass on until the next fetch", e);
    }
  }

  private State read() throws KeysException {
    if (state == null) {
      state =
          new Watched<>(
              List.of(
                  folder.trustedFile(),
                  folder.revokedFile(),
                  folder.directoryFile(),
                  folder.learnedFile()),
              _ -> State.of(folder));
    } else if (!hasChanged(state)) {
      return state.get();
    }
    doubts = doubts(state.get());
    return state.get();
  }

  private static boolean hasChanged(Watched<State> state) {
    try {
      return state.reload();
    } catch (KeysException _) {
      return false; // Whoever loads the keys reports it, and a fetch may mend it.
    }
  }

  private static List<Problem> doubts(State state) {
    List<Problem> doubts = new ArrayList<>();
    if (state.trust().own() == DirectoryTrust.Own.DROPPED && !state.joined().getUrl().isEmpty()) {
      doubts.add(
          new Problem(
              "the federation's directory has retired us, or lists another root for us", ""));
    }
    if (state.lacksOwnRevocations()) {
      doubts.add(
          new Problem(
              "the federation's directory has revocations of ours that this machine's revoked.pem lacks",
              ""));
    }
    for (TrustedRoot root : state.trust().waiting()) {
      doubts.add(
          new Problem(
              "the federation's directory has another root for %s (lattice directory accept)"
                  .formatted(root.name()),
              Certificates.fingerprint(root.certificate())));
    }
    return List.copyOf(doubts);
  }
}
