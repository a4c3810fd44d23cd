package org.lattice.domain.lead;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.proto.CallProto.Call;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.LedgerProto.Inquiry;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.LedgerProto.TargetAnswer;
import org.lattice.domain.proto.LedgerProto.TargetQuestion;
import org.lattice.protocol.proto.FederationProto.Head;

/**
 * The two questions about followed copies that only the leader can answer. A sibling of release
 * 0.5.0 sends them, and its answers, in notes of their own.
 */
public final class CopyQuestions {
  /** Which of these does the leader know to be behind? */
  public static final Method<TargetQuestion, TargetAnswer> TARGETS =
      new Method<>(Kind.TARGETS, TargetQuestion.parser(), TargetAnswer.parser());

  /** How far does the host have this one now? */
  public static final Method<Inquiry, Inquiry> HOST_HEAD =
      new Method<>(Kind.HOST_HEAD, Inquiry.parser(), Inquiry.parser());

  private CopyQuestions() {}

  static void serve(NodeCalls calls, Consumer<Consumer<Leader>> asLeader) {
    calls.serve(
        TARGETS,
        (asked, answers) ->
            asLeader.accept(
                one -> {
                  if (asked.getConversationsList().stream().allMatch(one::holds)) {
                    answers.accept(targets(one, asked));
                  }
                }));
    calls.serve(HOST_HEAD, (asked, answers) -> asLeader.accept(one -> one.inquire(asked, answers)));
  }

  /** The note for a call of any kind. */
  static Note.Builder toNote(Call call) {
    return Note.newBuilder().setCall(call);
  }

  /** The call of any kind that a note carries, or null. */
  static @Nullable Call toCall(Note note) {
    if (note.hasInquiry() || note.hasInquiryAnswer()) {
      Inquiry inquiry = note.hasInquiry() ? note.getInquiry() : note.getInquiryAnswer();
      return call(Kind.HOST_HEAD, inquiry.getTicket(), inquiry, note.hasInquiry());
    } else if (note.hasTargetQuestion()) {
      return call(
          Kind.TARGETS, note.getTargetQuestion().getTicket(), note.getTargetQuestion(), true);
    } else if (note.hasTargetAnswer()) {
      return call(Kind.TARGETS, note.getTargetAnswer().getTicket(), note.getTargetAnswer(), false);
    }
    return note.hasCall() ? note.getCall() : null;
  }

  private static Call call(Kind kind, long ticket, MessageLite message, boolean asks) {
    Call.Builder call = Call.newBuilder().setKind(kind).setTicket(ticket);
    ByteString bytes = message.toByteString();
    return (asks ? call.setQuestion(bytes) : call.setAnswer(bytes)).build();
  }

  private static TargetAnswer targets(Leader leader, TargetQuestion question) {
    TargetAnswer.Builder answer = TargetAnswer.newBuilder();
    for (String conversation : question.getConversationsList()) {
      long target = leader.target(conversation);
      if (target > 0) {
        answer.addTargets(Head.newBuilder().setConversation(conversation).setVersion(target));
      } else if (!leader.isConfirmed(conversation)) {
        answer.addUnconfirmed(conversation);
      }
    }
    return answer.build();
  }
}
