package org.lattice.domain.gather;

import org.lattice.domain.call.Method;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.GatherProto.Heads;
import org.lattice.domain.proto.GatherProto.HeadsQuestion;
import org.lattice.domain.proto.GatherProto.InboxPlaces;
import org.lattice.domain.proto.GatherProto.InboxPortion;
import org.lattice.domain.proto.GatherProto.InboxQuestion;
import org.lattice.domain.proto.GatherProto.ParentAnswer;
import org.lattice.domain.proto.GatherProto.ParentQuestion;
import org.lattice.domain.proto.GatherProto.Texts;
import org.lattice.domain.proto.GatherProto.TextsQuestion;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.PeopleProto.Writers;
import org.lattice.domain.proto.PeopleProto.WritersQuestion;

/** All that a {@link Gathering} can ask. */
public final class Questions {
  public static final Method<InboxQuestion, InboxPlaces> PLACES =
      new Method<>(Kind.INBOX_PLACES, InboxQuestion.parser(), InboxPlaces.parser());
  public static final Method<InboxQuestion, InboxPortion> PORTION =
      new Method<>(Kind.INBOX_PORTION, InboxQuestion.parser(), InboxPortion.parser());
  public static final Method<ParentQuestion, ParentAnswer> PARENT =
      new Method<>(Kind.REPLY_PARENT, ParentQuestion.parser(), ParentAnswer.parser());
  public static final Method<TextsQuestion, Texts> TEXTS =
      new Method<>(Kind.UNSAVED_TEXTS, TextsQuestion.parser(), Texts.parser());
  public static final Method<HeadsQuestion, Heads> HEADS =
      new Method<>(Kind.PAGE_OF_HEADS, HeadsQuestion.parser(), Heads.parser());
  public static final Method<Nothing, Health> LINKS =
      new Method<>(Kind.LINKS, Nothing.parser(), Health.parser());

  public static final Method<WritersQuestion, Writers> WRITERS =
      new Method<>(Kind.WRITERS, WritersQuestion.parser(), Writers.parser());

  private Questions() {}
}
