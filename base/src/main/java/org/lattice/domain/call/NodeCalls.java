package org.lattice.domain.call;

import static com.google.common.base.Preconditions.checkState;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.lattice.domain.proto.CallProto.Call;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * The one way in which a node asks another, or itself, and is answered. A question is repeated
 * until the asker has what it wants, so answering twice must do no harm. A node that cannot answer
 * says nothing. An error that the asker should hear of is part of the answer's message.
 */
public final class NodeCalls {
  /** From a choice of whom to ask: there is no such node just now. */
  public static final int NOBODY = -1;

  private static final long REPEAT_NANOS = 500 * MILLI;
  private static final long LONGEST_REPEAT_NANOS = 2 * SECOND;

  private final Loop loop;
  private final int self;
  private final Wire wire;
  private final Map<Kind, BiConsumer<ByteString, Consumer<MessageLite>>> servers =
      new EnumMap<>(Kind.class);
  private final Map<Long, Question> open = new LinkedHashMap<>();

  /** Takes a message to {@link #receive} at another node, or loses it. */
  public interface Wire {
    void send(int node, Call call);
  }

  /** Answers at once, later, several times or never. */
  public interface Server<Q, A> {
    void asked(Q question, Consumer<A> answers);
  }

  public NodeCalls(Loop loop, int self, Wire wire) {
    this.loop = loop;
    this.self = self;
    this.wire = wire;
  }

  public <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, Server<Q, A> server) {
    checkState(!servers.containsKey(method.kind()), "%s is served already", method.kind());
    servers.put(
        method.kind(),
        (question, answers) -> server.asked(parse(method.question(), question), answers::accept));
  }

  /**
   * Keeps asking for as long as more is {@code wanted}, and passes on each answer meanwhile. This
   * node's own may come before the call returns.
   *
   * @param whom chooses the node for each try
   */
  public <Q extends MessageLite, A extends MessageLite> void ask(
      IntSupplier whom,
      Method<Q, A> method,
      Q question,
      BooleanSupplier wanted,
      Consumer<A> answers) {
    Call call =
        Call.newBuilder()
            .setTicket(loop.random().nextLong())
            .setKind(method.kind())
            .setQuestion(question.toByteString())
            .build();
    Question asked =
        new Question(whom, call, wanted, answer -> answers.accept(parse(method.answer(), answer)));
    open.put(call.getTicket(), asked);
    asked.send();
  }

  /** The first answer, or {@link UnavailableException} if none comes in time. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      IntSupplier whom, Method<Q, A> method, Q question, long patienceNanos) {
    CompletableFuture<A> result = new CompletableFuture<>();
    Loop.Timer timeout =
        loop.schedule(
            patienceNanos,
            () -> result.completeExceptionally(new UnavailableException("a node did not answer")));
    ask(whom, method, question, () -> !result.isDone(), result::complete);
    return result.whenComplete((_, _) -> timeout.cancel());
  }

  /** Repeats the open questions now, as whom they are for may have changed. */
  public void repeatAll() {
    for (Question question : List.copyOf(open.values())) {
      question.tries = 0; // A node that has just won an election does not answer at once.
      question.repeat();
    }
  }

  public void receive(int node, Call call) {
    if (call.hasAnswer()) {
      Question asked = open.get(call.getTicket());
      if (asked != null) {
        asked.answered(call.getAnswer());
      }
      return;
    }
    var server = servers.get(call.getKind());
    if (server != null) {
      server.accept(
          call.getQuestion(),
          answer -> send(node, call.toBuilder().setAnswer(answer.toByteString()).build()));
    }
  }

  private void send(int node, Call call) {
    if (node == self) {
      receive(node, call);
    } else if (node != NOBODY) {
      wire.send(node, call);
    }
  }

  /** Only this domain's nodes are heard, so bytes that do not parse are a bug. */
  private static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A repeat keeps the ticket, so that a slow answer to an earlier try counts. */
  private final class Question {
    private final IntSupplier whom;
    private final Call call;
    private final BooleanSupplier wanted;
    private final Consumer<ByteString> answers;
    private final Alarm again = new Alarm(loop, this::repeat);
    private int tries;

    Question(IntSupplier whom, Call call, BooleanSupplier wanted, Consumer<ByteString> answers) {
      this.whom = whom;
      this.call = call;
      this.wanted = wanted;
      this.answers = answers;
    }

    void send() {
      again.after(Nanos.backoff(REPEAT_NANOS, tries++, LONGEST_REPEAT_NANOS));
      NodeCalls.this.send(whom.getAsInt(), call);
    }

    void repeat() {
      if (staysOpen()) {
        send();
      }
    }

    void answered(ByteString answer) {
      if (staysOpen()) {
        answers.accept(answer);
        staysOpen();
      }
    }

    private boolean staysOpen() {
      if (wanted.getAsBoolean()) {
        return true;
      }
      again.cancel();
      open.remove(call.getTicket());
      return false;
    }
  }
}
