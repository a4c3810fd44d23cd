package org.lattice.client.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.Credentials;
import org.lattice.network.NettyLoop;

/** Runs in a process of its own, which has few files to run out of. */
class OutOfFilesTest {
  @Test
  void aClientThatCannotMakeASocketKeepsTrying() throws Exception {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 512 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Starved.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).containsSubsequence("refused", "Too many open files", "refused");
  }

  /** Dials a closed port with files to spare, then with none, then with them again. */
  static final class Starved implements ClientListener {
    private final CompletableFuture<String> recovered = new CompletableFuture<>();
    private final List<FileInputStream> hoard = new ArrayList<>();
    private int starvedAttempts;

    public static void main(String[] args) throws Exception {
      URI closed;
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        closed = URI.create("http://127.0.0.1:" + socket.getLocalPort());
      }
      Starved starved = new Starved();
      try (NettyLoop loop = new NettyLoop("test", starved.recovered::completeExceptionally)) {
        var settings = new Client.Settings(new Credentials("ann@a.test", "ann"), List.of(closed));
        loop.execute(new Client(loop, new WebSocketTransport(loop), settings, starved)::connect);
        System.out.println(starved.recovered.get(60, SECONDS));
      }
    }

    @Override
    public void disconnected(String reason) {
      System.out.println(reason);
      if (starvedAttempts == 2) {
        recovered.complete("recovered");
      } else if (reason.contains("Too many open files") && ++starvedAttempts == 2) {
        release();
      } else {
        takeEveryFile();
      }
    }

    private void takeEveryFile() {
      try {
        while (true) {
          hoard.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException _) {
        // There are no more.
      }
    }

    private void release() {
      try {
        for (FileInputStream file : hoard) {
          file.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
