package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.lattice.domain.proto.LedgerProto.Inquiry;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Loop;

/**
 * Asks a host, through the leader, how far it has a conversation. A follower may say that something
 * is not there only once it holds as much as that.
 */
public final class HostHeads {
  private static final long REPEAT_NANOS = 500 * MILLI;
  private static final long LONGEST_REPEAT_NANOS = 2 * SECOND;

  private final Loop loop;
  private final Leadership leadership;
  private final Map<Long, Question> open = new HashMap<>();

  /** Its answer is one that the host gave after it was asked. */
  public final class Question {
    private final Inquiry inquiry;
    private final BooleanSupplier wanted;
    private final Runnable answered;

    /** The lowest answer. A host may take back a claim. */
    private long head = Long.MAX_VALUE;

    private boolean takesPart;
    private int repeats;

    private Question(Inquiry inquiry, BooleanSupplier wanted, Runnable answered) {
      this.inquiry = inquiry;
      this.wanted = wanted;
      this.answered = answered;
    }

    /** Whether the host has answered, and had nothing after this version. */
    public boolean endsBy(long version) {
      return head <= version;
    }

    /** Whether the host has said that the asker takes part. That grants no access. */
    public boolean takesPart() {
      return takesPart;
    }

    private void send() {
      Leader leader = leadership.leader();
      if (leader != null) {
        leader.inquire(inquiry, this::take);
      } else {
        leadership.tellSiblings(Note.newBuilder().setInquiry(inquiry));
      }
      loop.schedule(Nanos.backoff(REPEAT_NANOS, repeats++, LONGEST_REPEAT_NANOS), this::repeat);
    }

    private void repeat() {
      if (wanted.getAsBoolean()) {
        send();
      } else {
        open.remove(inquiry.getTicket());
      }
    }

    private void take(Inquiry answer) {
      takesPart |= answer.getTakesPart();
      head = answer.hasVersion() ? Math.min(head, answer.getVersion()) : head;
      if (wanted.getAsBoolean()) {
        answered.run();
      }
    }
  }

  public HostHeads(Loop loop, Leadership leadership) {
    this.loop = loop;
    this.leadership = leadership;
  }

  /** Keeps asking, and has the conversation fetched first, for as long as it is {@code wanted}. */
  public Question ask(
      String conversation, String address, BooleanSupplier wanted, Runnable answered) {
    long ticket = loop.random().nextLong();
    Inquiry inquiry =
        Inquiry.newBuilder()
            .setTicket(ticket)
            .setConversation(conversation)
            .setAddress(address)
            .build();
    Question question = new Question(inquiry, wanted, answered);
    open.put(ticket, question);
    question.send();
    return question;
  }

  /** A sibling's question, or the leader's answer to some node's. */
  public void receive(Note note) {
    Leader leader = leadership.leader();
    if (note.hasInquiryAnswer()) {
      Question question = open.get(note.getInquiryAnswer().getTicket());
      if (question != null) {
        question.take(note.getInquiryAnswer());
      }
    } else if (leader != null) {
      leader.inquire(
          note.getInquiry(),
          answer -> leadership.tellSiblings(Note.newBuilder().setInquiryAnswer(answer)));
    }
  }
}
