package org.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lattice.network.Ports;

/** Debian's nginx or HAProxy, as one process on a loopback port of its own. */
record Proxy(Process process, int port) implements AutoCloseable {
  /** {@code listening} follows the address in {@code listen}, and may end it and say more. */
  static Proxy nginx(Path dir, String listening, String location) throws IOException {
    int port = Ports.freeRange(1);
    Path home = Files.createTempDirectory(dir, "nginx");
    String text =
        """
        daemon off; master_process off; pid nginx.pid;
        events {}
        http {
          access_log off;
          client_body_temp_path body; proxy_temp_path proxy;
          fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
          server { listen 127.0.0.1:%d %s; location / { %s; } }
        }
        """
            .formatted(port, listening, location);
    Path config = Files.writeString(home.resolve("nginx.conf"), text);
    return start(home, port, "/usr/sbin/nginx", "-e", "stderr", "-p", home + "", "-c", config + "");
  }

  static Proxy haproxy(Path dir, String check, int nodePort) throws IOException {
    int port = Ports.freeRange(1);
    Path home = Files.createTempDirectory(dir, "haproxy");
    String text =
        """
        global
          maxconn 50
        listen lattice
          mode http
          bind 127.0.0.1:%d
          timeout connect 50s
          timeout client 50s
          timeout server 50s
          timeout check 50s
          %s
          server node 127.0.0.1:%d check inter 200ms
        """
            .formatted(port, check, nodePort);
    Path config = Files.writeString(home.resolve("haproxy.cfg"), text);
    return start(home, port, "/usr/sbin/haproxy", "-db", "-f", config.toString());
  }

  private static Proxy start(Path home, int port, String... command) throws IOException {
    Path log = home.resolve("log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    await().atMost(User.PATIENCE).until(() -> !process.isAlive() || accepts(port));
    assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
    return new Proxy(process, port);
  }

  private static boolean accepts(int port) {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
