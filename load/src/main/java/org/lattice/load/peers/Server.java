package org.lattice.load.peers;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.ConversationListener;
import org.lattice.client.Credentials;
import org.lattice.client.Editor;
import org.lattice.client.net.WebSocketTransport;
import org.lattice.document.Delta;
import org.lattice.document.Role;
import org.lattice.network.NettyLoop;
import org.lattice.node.admin.Admin.NewAccount;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;

/** A throwaway domain on loopback, with an account for each client and the seeded documents. */
final class Server implements AutoCloseable {
  static final long MESSAGE = 1;
  private static final String DOMAIN = "peers.test";

  /** Each of {@code docs} documents starts as {@code text} and has {@code authors} clients. */
  record Setup(String dataDir, int docs, int authors, String text) {}

  record Started(List<URI> urls, List<Long> pids) {}

  private @Nullable LocalFederation federation;

  static String conversation(int doc) {
    return DOMAIN + "/d" + doc;
  }

  static Credentials credentials(int doc, int author) {
    String name = name(doc, author);
    return new Credentials(name + "@" + DOMAIN, name + ".for-the-peer-comparison-only");
  }

  private static String name(int doc, int author) {
    return "d" + doc + "-" + author;
  }

  Started start(Setup setup) throws IOException, InterruptedException {
    federation =
        LocalFederation.start(
            LocalFederation.Options.of(Path.of(setup.dataDir()), List.of(DOMAIN)));
    LocalDomain domain = federation.domain(DOMAIN);
    List<NewAccount> accounts = new ArrayList<>();
    for (int doc = 0; doc < setup.docs(); doc++) {
      for (int author = 0; author < setup.authors(); author++) {
        accounts.add(new NewAccount(name(doc, author), null, credentials(doc, author).token()));
      }
    }
    domain.admin().putAccounts(accounts);
    seed(setup, domain.urls());
    return new Started(
        domain.urls(), domain.nodes().stream().map(node -> node.process().pid()).toList());
  }

  private static void seed(Setup setup, List<URI> urls) throws IOException, InterruptedException {
    CountDownLatch unsaved = new CountDownLatch(setup.docs());
    ConversationListener counter =
        new ConversationListener() {
          @Override
          public void saved(Delta delta, long version, ByteString hash) {
            unsaved.countDown();
          }
        };
    try (NettyLoop loop = new NettyLoop("seed", NettyLoop::halt)) {
      WebSocketTransport transport = new WebSocketTransport(loop);
      for (int i = 0; i < setup.docs(); i++) {
        int doc = i;
        Client.Settings settings = new Client.Settings(credentials(doc, 0), urls);
        loop.execute(
            () -> {
              Client client = new Client(loop, transport, settings, ClientListener.NONE);
              client.create(conversation(doc), counter, editor -> create(editor, doc, setup));
              client.connect();
            });
      }
      if (!unsaved.await(2, MINUTES)) {
        throw new IOException(unsaved.getCount() + " documents could not be created");
      }
    }
  }

  private static void create(Editor editor, int doc, Setup setup) {
    for (int author = 1; author < setup.authors(); author++) {
      editor.setParticipant(credentials(doc, author).address(), Role.EDITOR);
    }
    editor.addMessage(MESSAGE, 0).insert(MESSAGE, 0, setup.text());
  }

  @Override
  public void close() {
    if (federation != null) {
      federation.close();
    }
  }
}
