package org.lattice.load.worker;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicLong;
import org.lattice.client.ConversationListener;
import org.lattice.client.Editor;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.load.plan.Actions;
import org.lattice.load.plan.Characters;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.plan.Draws;
import org.lattice.load.plan.Naming;
import org.lattice.load.plan.Plan;
import org.lattice.load.scenario.Typing;
import org.lattice.protocol.proto.ClientProto.Closed;

/** One creator or one filler at work. It takes each step once the one before is saved. */
final class FillTask implements ConversationListener {
  sealed interface Order {
    ConversationPlan conversation();
  }

  record Create(ConversationPlan conversation, int viewer) implements Order {}

  record Fill(ConversationPlan conversation, int viewer, String phase, int filler, int deltas)
      implements Order {}

  /** A connection that does tasks in turn. {@code left} counts down the steps of them all. */
  record FillConnection(ClientThread thread, Session session, AtomicLong left) {}

  private final Order order;
  private final FillConnection connection;
  private final Plan plan;
  private final Runnable done;
  private final OpenConversation conversation;
  private Runnable step = () -> {};
  private int stepsLeft;

  private FillTask(Order order, FillConnection connection, Runnable done) {
    this.order = order;
    this.connection = connection;
    this.done = done;
    plan = connection.thread().context.plan();
    stepsLeft = order instanceof Fill fill ? fill.deltas() : stepsToCreate(order.conversation());
    conversation =
        switch (order) {
          case Create(ConversationPlan planned, int viewer) ->
              connection.session().create(planned, viewer, this, this::firstContents);
          case Fill fill ->
              connection
                  .session()
                  .open(fill.conversation(), fill.viewer(), connection.thread().micros(), this);
        };
  }

  static void start(Order order, FillConnection connection, Runnable done) {
    var _ = new FillTask(order, connection, done);
  }

  /** No creation can name a group. */
  static int stepsToCreate(ConversationPlan planned) {
    return planned.set().throughGroups() ? 2 : 1;
  }

  private void firstContents(Editor editor) {
    ConversationPlan planned = order.conversation();
    planned.members().stream()
        .skip(1)
        .forEach(domain -> editor.setParticipant(Naming.address(domain, 0), Role.EDITOR));
    if (planned.set().throughGroups()) {
      // Without waiting until the host has heard from every member.
      Op.SetAttribute wish = new LevelWish(Levels.SECOND, true).op();
      editor.setAttribute(wish.key(), wish.value());
      step = () -> conversation.edit(this::addGroups);
    } else {
      for (ClientPlan client : plan.clientsOf(planned)) {
        editor.setParticipant(client.address(), Role.EDITOR);
      }
    }
    long message = connection.session().client().newId();
    var text = new Characters(plan.scenario().seed(), planned.stream(), Typing.DEFAULT_ALPHABET);
    editor.addMessage(message, 0).insert(message, 0, text.next(planned.set().chars()));
  }

  private void addGroups(Editor editor) {
    for (int domain : order.conversation().members().toArray()) {
      editor.setParticipant(Group.all(Naming.domain(domain)), Role.EDITOR);
    }
  }

  @Override
  public void loaded(OpenConversation loaded) {
    if (order instanceof Fill fill) {
      long seed = plan.scenario().seed();
      String stream = fill.phase() + "/" + fill.conversation().stream() + "/" + fill.filler();
      Typing typing = Typing.filler(fill.filler() % 2 == 0);
      var actions = new Actions(typing, Draws.of(seed, stream));
      var characters = new Characters(seed, stream, typing.alphabet());
      // The default mix has no guests.
      var author =
          new TypingCursor.Author(
              typing.shared(), characters, connection.session().client()::newId, 0, _ -> "");
      var typingCursor = new TypingCursor(author, loaded.document());
      step = () -> loaded.edit(editor -> typingCursor.perform(actions.next(), editor));
      step.run();
    }
  }

  @Override
  public void saved(Delta delta, long version, ByteString hash) {
    connection.thread().noteSaved(order.conversation().index(), version);
    if (conversation.saveState() != SaveState.SAVED) {
      return; // A long first message takes several deltas.
    }
    connection.left().decrementAndGet();
    if (--stepsLeft > 0) {
      step.run();
    } else {
      connection.session().close(conversation);
      // Only after the tap has seen this answer.
      connection.thread().loop.execute(done);
    }
  }

  @Override
  public void refused(Unsaved edits, String code, String reason) {
    problem("had an edit refused (" + code + "): " + reason);
  }

  @Override
  public void closed(Closed.Cause cause) {
    problem("was shut out: " + cause);
  }

  private void problem(String what) {
    step = () -> {};
    connection.thread().context.problems().fatal(conversation.id() + ": its creator " + what);
  }
}
