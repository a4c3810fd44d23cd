package org.lattice.domain.program;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.collect.Maps;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.domain.inbox.Attention;
import org.lattice.domain.inbox.Filter;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Mention;
import org.lattice.domain.inbox.Point;
import org.lattice.domain.inbox.Portion;
import org.lattice.domain.inbox.Stretch;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.proto.GatherProto.InboxEntry;
import org.lattice.domain.proto.GatherProto.InboxEntry.Participant;
import org.lattice.domain.proto.GatherProto.InboxPlaces;
import org.lattice.domain.proto.GatherProto.InboxPortion;
import org.lattice.domain.proto.GatherProto.InboxQuestion;
import org.lattice.domain.proto.GatherProto.WalkPoint;

/** Parts of an inbox, on their way between shards. */
final class InboxMessages {
  private InboxMessages() {}

  static InboxQuestion.Builder question(String address, InboxQuery query, Stretch stretch) {
    InboxQuestion.Builder question =
        InboxQuestion.newBuilder()
            .setAddress(address)
            .setText(query.text())
            .setUnread(query.filter().unread())
            .setMentioned(query.filter().mentioned())
            .setArchived(query.filter().archived())
            .setOthers(query.filter().others())
            .setOpen(query.filter().open())
            .setCrowded(query.crowded().getAsBoolean())
            .setAfter(encode(stretch.after()))
            .setSinceIndex(stretch.sinceIndex());
    if (query.parent() != null) {
      question.setParent(query.parent());
    }
    return stretch.through() == null ? question : question.setThrough(encode(stretch.through()));
  }

  static InboxQuery query(InboxQuestion question) {
    return new InboxQuery(
        question.getText(),
        question.hasParent() ? question.getParent() : null,
        new Filter(
            question.getUnread(),
            question.getMentioned(),
            question.getArchived(),
            question.getOthers(),
            question.getOpen()),
        "",
        question.getLimit(),
        question::getCrowded);
  }

  /** Only the asker knows what has been given, and leaves that out. */
  static Stretch stretch(InboxQuestion question) {
    return new Stretch(
        decode(question.getAfter()),
        question.hasThrough() ? decode(question.getThrough()) : null,
        question.getSinceIndex(),
        _ -> false);
  }

  static InboxPlaces encode(Portion.Prospect prospect) {
    return InboxPlaces.newBuilder()
        .addAllNext(prospect.next().stream().map(InboxMessages::encode).toList())
        .setSinceIndex(prospect.sinceIndex())
        .setPartial(prospect.partial())
        .build();
  }

  static InboxPortion encode(Portion portion, boolean counting) {
    InboxPortion.Builder message =
        InboxPortion.newBuilder().setSinceIndex(portion.sinceIndex()).setPartial(portion.partial());
    for (Portion.Entry entry : portion.entries()) {
      InboxEntry.Builder counted =
          InboxEntry.newBuilder()
              .setConversation(entry.summary().id())
              .setRank(entry.rank())
              .setLate(entry.late())
              .setUnread(entry.summary().unread());
      message.addEntries(
          counting ? counted : describe(counted.setCopy(entry.copy()), entry.summary()));
    }
    return (portion.end() == null ? message : message.setEnd(encode(portion.end()))).build();
  }

  private static WalkPoint encode(Point point) {
    return WalkPoint.newBuilder()
        .setRank(point.rank())
        .setConversation(point.conversation())
        .build();
  }

  static Point decode(WalkPoint point) {
    return new Point(point.getRank(), point.getConversation());
  }

  static Portion decode(InboxPortion portion) {
    return new Portion(
        portion.getEntriesList().stream()
            .map(
                one -> new Portion.Entry(one.getRank(), one.getLate(), summary(one), one.getCopy()))
            .toList(),
        portion.hasEnd() ? decode(portion.getEnd()) : null,
        portion.getSinceIndex(),
        portion.getPartial());
  }

  private static InboxEntry.Builder describe(InboxEntry.Builder entry, Summary summary) {
    summary
        .participants()
        .forEach(
            (address, role) ->
                entry.addParticipants(
                    Participant.newBuilder().setAddress(address).setRole(role.name())));
    if (summary.match() != null) {
      entry.setMatch(summary.match());
    }
    if (summary.parent() != null) {
      entry.setParent(summary.parent());
    }
    Attention attention = summary.attention();
    Mention mention = attention.mention();
    if (mention != null) {
      entry
          .getMentionBuilder()
          .setBy(mention.by())
          .setMessage(mention.message())
          .setVersion(mention.version())
          .setTimeMs(mention.timeMillis())
          .setEveryone(mention.everyone())
          .setSnippet(mention.snippet());
    }
    return entry
        .setMuted(attention.muted())
        .setArchived(attention.archived())
        .setMarkedUnread(attention.markedUnread())
        .setAddedAgain(attention.addedAgain())
        .setJoined(attention.joined())
        .setTitle(summary.title())
        .setSnippet(summary.snippet())
        .setVersion(summary.version())
        .setReadVersion(summary.readVersion())
        .setInvited(summary.invited())
        .setNewGuest(summary.newGuest())
        .setUpdatedMs(summary.updatedMillis())
        .putAllAbsent(Maps.transformValues(summary.absent(), Standing::name))
        .setParticipantCount(summary.participantCount());
  }

  private static Summary summary(InboxEntry entry) {
    return new Summary(
        entry.getConversation(),
        entry.getTitle(),
        entry.getSnippet(),
        entry.getVersion(),
        entry.getReadVersion(),
        entry.getUnread(),
        entry.getInvited(),
        entry.getNewGuest(),
        entry.hasMatch() ? entry.getMatch() : null,
        entry.getUpdatedMs(),
        entry.getParticipantsList().stream()
            .collect(toImmutableMap(Participant::getAddress, one -> Role.valueOf(one.getRole()))),
        Maps.transformValues(entry.getAbsentMap(), Standing::valueOf),
        entry.getParticipantCount(),
        entry.hasParent() ? entry.getParent() : null,
        new Attention(
            entry.hasMention() ? decode(entry.getMention()) : null,
            entry.getMuted(),
            entry.getArchived(),
            entry.getMarkedUnread(),
            entry.getAddedAgain(),
            entry.getJoined()));
  }

  private static Mention decode(InboxEntry.Mention mention) {
    return new Mention(
        mention.getBy(),
        mention.getMessage(),
        mention.getVersion(),
        mention.getTimeMs(),
        mention.getEveryone(),
        mention.getSnippet());
  }
}
