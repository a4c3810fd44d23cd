package org.lattice.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.ConversationListener;
import org.lattice.client.Credentials;
import org.lattice.client.OpenConversation;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.platform.simulated.SimulatedProcess;

/** One signed-in client, with the words that a story needs. */
public final class User {
  /** The message that {@link #create} starts a conversation with. */
  public static final long FIRST_MESSAGE = 1;

  private static final ConversationListener DEAF = new ConversationListener() {};

  private final Federation federation;
  private final SimulatedProcess process;
  private final SimulatedTransport transport;
  private final Client client;

  User(Federation federation, Credentials credentials, int firstNode, ClientListener listener) {
    this.federation = federation;
    this.process = federation.scheduler().newProcess(credentials.address());
    this.transport = new SimulatedTransport(federation, process);
    var urls = new ArrayList<>(federation.domain(Names.domainOf(credentials.address())).urls());
    Collections.rotate(urls, -firstNode);
    this.client = new Client(process, transport, new Client.Settings(credentials, urls), listener);
    client.connect();
  }

  public String address() {
    return client.address();
  }

  public Client client() {
    return client;
  }

  public SimulatedProcess process() {
    return process;
  }

  public SimulatedTransport transport() {
    return transport;
  }

  /** Starts a conversation with one message, and runs until that is saved. Editors get accounts. */
  public OpenConversation create(String name, String text, List<String> editors) {
    editors.forEach(federation::enrol);
    OpenConversation conversation =
        client.create(
            Names.domainOf(address()) + "/" + name,
            DEAF,
            edit -> {
              editors.forEach(editor -> edit.setParticipant(editor, Role.EDITOR));
              edit.addMessage(FIRST_MESSAGE, 0).insert(FIRST_MESSAGE, 0, text);
            });
    federation.await(name + " is created", () -> conversation.version() > 0);
    return conversation;
  }

  public OpenConversation open(String id) {
    return open(id, DEAF);
  }

  /** Runs until the conversation is loaded, or denied. */
  public OpenConversation open(String id, ConversationListener listener) {
    OpenConversation conversation = client.open(id, listener);
    federation.await(id + " opens", () -> conversation.isEditable() || conversation.isClosed());
    return conversation;
  }

  /** Types at the end of the first message, as one delta. */
  public static void type(OpenConversation conversation, String text) {
    conversation.edit(
        edit -> edit.insert(FIRST_MESSAGE, conversation.document().length(FIRST_MESSAGE), text));
    conversation.endDelta();
  }

  public static String text(OpenConversation conversation) {
    return conversation.document().text(FIRST_MESSAGE);
  }
}
