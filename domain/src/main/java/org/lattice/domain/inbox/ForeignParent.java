package org.lattice.domain.inbox;

import com.google.common.collect.Sets;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.Conversation;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.proto.GatherProto.ParentQuestion;

/** Another shard's word on whether a conversation is a private reply to one of its own. */
record ForeignParent(ParentQuestion question, CompletableFuture<Boolean> isReply) {
  static ParentQuestion question(String parent, String address, Conversation reply) {
    return ParentQuestion.newBuilder()
        .setParent(parent)
        .setAddress(address)
        .addAllPeople(
            Sets.union(reply.participants().keySet(), reply.authors()).stream().sorted().toList())
        .setMustRead(true)
        .build();
  }

  static ForeignParent ask(Gathering gathering, ParentQuestion question) {
    return new ForeignParent(
        question,
        gathering
            .askHolder(question.getParent(), Questions.PARENT, question)
            .thenApply(answer -> answer.getDenial().isEmpty()));
  }
}
