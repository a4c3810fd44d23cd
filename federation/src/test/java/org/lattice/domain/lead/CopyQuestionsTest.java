package org.lattice.domain.lead;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.domain.proto.CallProto.Call;
import org.lattice.domain.proto.LedgerProto.Inquiry;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.LedgerProto.TargetAnswer;
import org.lattice.domain.proto.LedgerProto.TargetQuestion;

class CopyQuestionsTest {
  static Stream<Note.Builder> notesOfTheLastRelease() {
    Inquiry inquiry = Inquiry.newBuilder().setTicket(7).setConversation("a.test/pad").build();
    return Stream.of(
        Note.newBuilder().setInquiry(inquiry),
        Note.newBuilder().setInquiryAnswer(inquiry.toBuilder().setVersion(0)),
        Note.newBuilder()
            .setTargetQuestion(
                TargetQuestion.newBuilder().setTicket(7).addConversations("a.test/pad")),
        Note.newBuilder().setTargetAnswer(TargetAnswer.newBuilder().setTicket(7)));
  }

  @ParameterizedTest
  @MethodSource("notesOfTheLastRelease")
  void anEarlierSiblingsNoteIsACallWithItsTicket(Note.Builder note) {
    Call call = requireNonNull(CopyQuestions.toCall(note.build()));
    assertThat(call.getTicket()).isEqualTo(7);
    assertThat(call.hasAnswer()).isEqualTo(note.hasInquiryAnswer() || note.hasTargetAnswer());
    assertThat(CopyQuestions.toCall(CopyQuestions.toNote(call).build())).isEqualTo(call);
  }
}
