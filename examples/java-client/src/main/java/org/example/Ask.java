package org.example;

import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.ConversationListener;
import org.lattice.client.Credentials;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.client.net.SignIn;
import org.lattice.client.net.WebSocketTransport;
import org.lattice.document.Document;
import org.lattice.document.Role;
import org.lattice.network.NettyLoop;

/**
 * Asks someone a question in a new conversation, and prints their answer once they stop typing.
 *
 * <p>{@code LATTICE_PASSWORD=... mvn -q compile exec:java -Dexec.args='URL NAME ADDRESS QUESTION'}
 */
public final class Ask {
  private static final int PAUSE_SECONDS = 3;

  private Ask() {}

  public static void main(String[] args) throws Exception {
    URI node = URI.create(args[0]);
    Credentials me;
    try (HttpClient http = HttpClient.newHttpClient()) {
      me = SignIn.withPassword(http, node, args[1], System.getenv("LATTICE_PASSWORD"));
    }

    BlockingQueue<String> drafts = new LinkedBlockingQueue<>();
    var listener =
        new ConversationListener() {
          @Override
          public void updated(OpenConversation conversation) {
            Document document = conversation.document();
            if (document.messageCount() > 1) {
              drafts.add(document.text(document.messageId(1)));
            }
          }

          @Override
          public void refused(Unsaved edits, String code, String reason) {
            fail(new IllegalStateException("The question was refused: " + reason));
          }
        };

    try (NettyLoop loop = new NettyLoop("lattice", Ask::fail)) {
      var settings = new Client.Settings(me, List.of(node));
      Client client = new Client(loop, new WebSocketTransport(loop), settings, ClientListener.NONE);
      loop.execute(() -> ask(client, args[2], args[3], listener));
      String answer = drafts.take();
      for (String later; (later = drafts.poll(PAUSE_SECONDS, TimeUnit.SECONDS)) != null; ) {
        answer = later;
      }
      System.out.println(answer);
    }
  }

  private static void fail(Throwable cause) {
    cause.printStackTrace();
    System.exit(1);
  }

  private static void ask(
      Client client, String address, String question, ConversationListener listener) {
    client.connect();
    String domain = client.address().split("@")[1];
    long message = client.newId();
    client.create(
        domain + "/question-" + message,
        listener,
        editor ->
            editor
                .setParticipant(address, Role.EDITOR)
                .addMessage(message, 0)
                .insert(message, 0, question));
  }
}
