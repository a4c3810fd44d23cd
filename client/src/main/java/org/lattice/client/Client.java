package org.lattice.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.lattice.document.Levels;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.platform.Loop;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Hello;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/**
 * One account's connection to its own server, and the conversations open on it. Conversations can
 * be opened, created and edited whether or not it is connected.
 *
 * <p>Not thread safe: call it only on its loop. Whatever one turn of the loop does is sent in one
 * frame as that turn ends.
 */
public final class Client {

  /**
   * Whom to connect as, and where.
   *
   * @param nodes base URLs such as {@code https://n1.example.org}, in the order to try them
   */
  public record Settings(Credentials credentials, List<URI> nodes) {}

  private final Loop loop;
  private final ClientListener listener;
  private final NodeConnection connection;
  private String nameSuffix = "";
  private final Map<String, OpenConversation> conversations = new LinkedHashMap<>(2);

  /** The writers that have something unsaved, by id. */
  private final Map<Long, Writer> writers = new LinkedHashMap<>(2);

  private final Subscriptions subscriptions = new Subscriptions(this);
  private final List<Writer> due = new ArrayList<>(0);

  private final Turns turns = new Turns();

  private Credentials credentials;
  private boolean flushQueued;
  private boolean watchingInbox;
  private boolean takesNews;
  private ByteString newsMark = ByteString.EMPTY;
  private boolean resumesNews;

  public Client(Loop loop, ClientTransport transport, Settings settings, ClientListener listener) {
    this.loop = loop;
    this.listener = listener;
    this.credentials = settings.credentials();
    this.connection = new NodeConnection(this, transport, new Redial(settings.nodes()), listener);
  }

  public String address() {
    return credentials.address();
  }

  /** Connects, and from then on reconnects by itself. */
  public void connect() {
    connection.start();
  }

  /** Connects with a new token for the same account, as {@link ClientListener#rejected} may ask. */
  public void connect(String token) {
    credentials = new Credentials(address(), token);
    connection.stop();
    connection.start();
  }

  /** Goes offline until {@link #connect}. Nothing is lost, and nothing else needs releasing. */
  public void disconnect() {
    connection.stop();
  }

  public boolean isConnected() {
    return connection.isWelcomed();
  }

  /** Opens a conversation. It can be read and edited from {@link ConversationListener#loaded}. */
  public OpenConversation open(String id, ConversationListener listener) {
    return open(id, 0, listener);
  }

  /** Opens a conversation at a version no older than one that the caller knows of. */
  public OpenConversation open(String id, long leastVersion, ConversationListener listener) {
    OpenConversation conversation = add(id, listener);
    conversation.startLoading(leastVersion);
    return conversation;
  }

  /**
   * How new conversations' names should end, by the latest welcome. While the domain recovers from
   * a backup, it saves only those.
   */
  public String nameSuffix() {
    return nameSuffix;
  }

  void setNameSuffix(String suffix) {
    nameSuffix = suffix;
  }

  /**
   * Creates a conversation, owned by this account and editable at once.
   *
   * @param id this account's domain, a slash, and a name that is not in use
   * @param contents the rest of the first delta, such as participants and a message
   */
  public OpenConversation create(
      String id, ConversationListener listener, Consumer<Editor> contents) {
    String domain = Names.domainOf(address());
    checkArgument(id.startsWith(domain + "/"), "a new conversation's id must start %s/", domain);
    OpenConversation conversation = add(id, listener);
    conversation.startEmpty();
    try {
      conversation.edit(editor -> contents.accept(editor.setParticipant(address(), Role.OWNER)));
    } catch (RuntimeException e) {
      conversation.close(); // The caller gets no handle, and may open it instead.
      throw e;
    }
    return conversation;
  }

  /** A random id for a message. */
  public long newId() {
    return loop.random().nextLong(1, Limits.MAX_INTEGER + 1);
  }

  /** Asks for {@link ClientListener#inboxChanged}. Changes made while disconnected are not told. */
  public void watchInbox() {
    watchingInbox = true;
    send(ClientMessage.newBuilder().setWatchInbox(true));
  }

  /**
   * As {@link #watchInbox}, but for {@link ClientListener#inboxNews}, which says what happened.
   * Call it before {@link #connect}.
   */
  public void watchInboxNews() {
    takesNews = true;
    watchInbox();
  }

  /**
   * Whether the latest connection's news goes on from the last one's, so that no list need be
   * loaded again. A change that was kept back for {@link #hearAgain} is not told.
   */
  public boolean resumesNews() {
    return resumesNews;
  }

  /**
   * How long after the latest welcome to ask for what was missed, so that a failed node's clients
   * do not all ask at once.
   */
  public long catchUpNanos() {
    return connection.catchUpNanos();
  }

  /** Asks for the next news that the conversation has changed, or for what was kept back. */
  public void hearAgain(String conversation) {
    send(ClientMessage.newBuilder().setHearAgain(conversation));
  }

  /** Every delta that is not known to be saved, for a later client to {@link #resend}. */
  public List<Unsaved> unsaved() {
    return writers.values().stream().map(Writer::unsaved).toList();
  }

  /**
   * Sends an earlier client's deltas unchanged, which is safe even if they were saved after all.
   * The conversation need not be open. If it is, they show as another writer's once they are saved.
   * Changes of access keep their order if this is called in the order of {@link #unsaved}, before
   * any new edit.
   */
  public void resend(Unsaved unsaved, WriterListener listener) {
    WriterId id = unsaved.deltas().getFirst().writer();
    checkArgument(id.author().equals(address()), "the deltas were written by %s", id.author());
    checkState(!writers.containsKey(id.id()), "this writer's deltas are already being sent");
    Writer writer = newWriter(unsaved.conversation(), id, listener);
    unsaved.deltas().forEach(writer::add);
    wrote(writer);
    if (writer.creates()) {
      askAgainIfLoading(writer.conversation());
    }
  }

  private OpenConversation add(String id, ConversationListener listener) {
    checkArgument(Names.isConversation(id), "not a conversation id (host-domain/name): %s", id);
    checkState(!conversations.containsKey(id), "%s is already open", id);
    OpenConversation conversation = new OpenConversation(this, id, listener);
    conversations.put(id, conversation);
    connection.hurry();
    return conversation;
  }

  Loop loop() {
    return loop;
  }

  Subscriptions subscriptions() {
    return subscriptions;
  }

  /** Of the conversation's least advanced writer that still awaits an answer. */
  SaveState saveState(String conversation) {
    SaveState least = SaveState.SAVED;
    for (Writer writer : writers.values()) {
      if (writer.conversation().equals(conversation) && writer.state().compareTo(least) < 0) {
        least = writer.state();
      }
    }
    return least;
  }

  /** Whether the delta that creates the conversation is among the unsaved. */
  boolean isCreating(String conversation) {
    return writersIn(conversation).anyMatch(Writer::creates);
  }

  /** The invitations that wait for a creation, and are meant for no other conversation. */
  List<Writer> writersAfterCreation(Writer creator) {
    return writersIn(creator.conversation())
        .dropWhile(writer -> writer != creator)
        .skip(1)
        .filter(Writer::isUnsent)
        .takeWhile(writer -> !writer.creates())
        .toList();
  }

  Turns turns() {
    return turns;
  }

  boolean holdsBack(Writer writer, Turns.Turn turn) {
    return turns.holdsBack(writer, turn, writers.values());
  }

  /** A writer whose deltas take their turns after all that has been written there. */
  Writer newWriter(String conversation, WriterId id, WriterListener listener) {
    writersIn(conversation).forEach(earlier -> earlier.draft().seal());
    return new Writer(this, conversation, id, listener);
  }

  /** Those that have something unsaved. */
  Stream<Writer> writersIn(String conversation) {
    return writers.values().stream().filter(writer -> writer.conversation().equals(conversation));
  }

  void forget(OpenConversation conversation) {
    conversations.remove(conversation.id());
  }

  void wrote(Writer writer) {
    writers.put(writer.id().id(), writer);
    connection.hurry();
    flushSoon(writer);
  }

  void retire(Writer writer) {
    writers.remove(writer.id().id());
    turns.retire(writer);
  }

  void writerRefused(Writer writer) {
    OpenConversation conversation = conversations.get(writer.conversation());
    if (conversation != null) {
      conversation.writerRefused(writer);
    }
  }

  void send(ClientMessage.Builder message) {
    if (connection.isOpen()) {
      connection.send(message.build());
      flushSoon();
    }
  }

  /** Puts a writer's deltas ahead of whatever is sent next. */
  void sendDeltas(Writer writer) {
    writer.flush(connection, true);
    flushSoon();
  }

  void sendAllDeltas() {
    writers.values().forEach(this::flushSoon);
  }

  void flushSoon(Writer writer) {
    if (connection.isOpen() && (due.isEmpty() || due.getLast() != writer)) {
      due.add(writer);
      flushSoon();
    }
  }

  private void flushSoon() {
    if (!flushQueued) {
      flushQueued = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushQueued = false;
    for (int i = 0; i < due.size(); i++) {
      due.get(i).flush(connection, false);
    }
    due.clear();
    connection.flush();
  }

  void disconnected() {
    conversations.values().forEach(OpenConversation::disconnected);
  }

  String token() {
    return credentials.token();
  }

  /** Tells a new socket everything, without waiting a round trip for its welcome. */
  void greet() {
    Hello hello =
        Hello.newBuilder()
            .setProtocol(Protocols.CLIENT)
            .setToken(credentials.token())
            .setLevel(Levels.NEWEST)
            .setInboxNews(takesNews)
            .setNewsMark(newsMark)
            .build();
    send(ClientMessage.newBuilder().setHello(hello));
    subscriptions.reset();
    conversations.values().forEach(OpenConversation::subscribe);
    writers.values().forEach(Writer::rewind);
    sendAllDeltas();
    if (watchingInbox) {
      watchInbox();
    }
  }

  void receive(ServerMessage message) throws ProtocolViolation {
    switch (message.getKindCase()) {
      case LEAP -> route(message.getLeap().getConversation(), message);
      case SNAPSHOT -> route(message.getSnapshot().getConversation(), message);
      case RESUMED -> route(message.getResumed().getConversation(), message);
      case STATUS -> route(message.getStatus().getConversation(), message);
      case PARTICIPANTS -> route(message.getParticipants().getConversation(), message);
      case CURSORS -> route(message.getCursors().getConversation(), message);
      case CLOSED -> {
        if (subscriptions.closed(message.getClosed().getConversation())) {
          route(message.getClosed().getConversation(), message);
        }
      }
      case HELD -> answer(message.getHeld().getWriter(), message);
      case SAVED -> answer(message.getSaved().getWriter(), message);
      case REFUSED -> answer(message.getRefused().getWriter(), message);
      case DEFERRED -> answer(message.getDeferred().getWriter(), message);
      case INBOX_NEWS -> listener.inboxNews(message.getInboxNews());
      case INBOX_CHANGED -> listener.inboxChanged(message.getInboxChanged());
      case NEWS_MARK ->
          newsMark = ByteString.copyFrom(message.getNewsMark().asReadOnlyByteBuffer());
      case WELCOME -> resumesNews = message.getWelcome().getResumesNews();
      // The first is the connection's. The other is something that a newer server added.
      case GOODBYE, KIND_NOT_SET -> {}
      case UPDATE -> throw new IllegalArgumentException("an update must be read as an Update");
    }
  }

  void receive(Update update) throws ProtocolViolation {
    OpenConversation conversation = conversations.get(update.conversation());
    if (conversation != null && subscriptions.isCurrent(update.conversation())) {
      conversation.receive(update);
    }
  }

  private void route(String id, ServerMessage message) throws ProtocolViolation {
    OpenConversation conversation = conversations.get(id);
    if (conversation != null && subscriptions.isCurrent(id)) {
      conversation.receive(message);
    }
  }

  private void answer(long writerId, ServerMessage message) {
    Writer writer = writers.get(writerId);
    if (writer != null) {
      boolean wasCreating = writer.creates();
      writer.receive(message);
      turns.release().forEach(this::flushSoon);
      if (wasCreating && !writer.creates()) {
        askAgainIfLoading(writer.conversation());
      }
    }
  }

  private void askAgainIfLoading(String id) {
    OpenConversation conversation = conversations.get(id);
    if (conversation != null && !conversation.isEditable()) {
      conversation.subscribe();
    }
  }
}
