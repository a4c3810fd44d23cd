package org.lattice.node.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.inbox.Attention;
import org.lattice.domain.inbox.Choices;
import org.lattice.domain.inbox.Mention;
import org.lattice.domain.program.Attentions;
import org.lattice.node.http.Response;

/** One conversation's unread mention, and whether it is muted, archived or marked as unread. */
final class AttentionCalls {
  record MentionBody(
      String by, long message, long version, long timeMs, boolean everyone, String snippet) {
    static @Nullable MentionBody of(@Nullable Mention mention) {
      return mention == null
          ? null
          : new MentionBody(
              mention.by(),
              mention.message(),
              mention.version(),
              mention.timeMillis(),
              mention.everyone(),
              mention.snippet());
    }
  }

  private record Body(
      String id,
      String title,
      long readVersion,
      @Nullable MentionBody mention,
      boolean muted,
      boolean archived,
      boolean markedUnread,
      boolean joined) {}

  private record Chosen(
      @Nullable Boolean muted,
      @Nullable Boolean archived,
      @JsonProperty("markedUnread") @Nullable Boolean markedUnread,
      @Nullable Long version) {}

  private AttentionCalls() {}

  static CompletableFuture<Response> read(Call call) {
    return attentions(call).read().thenApply(state -> Bodies.json(body(call, state)));
  }

  static CompletableFuture<Response> choose(Call call) {
    Chosen chosen = call.request().json(Chosen.class);
    return attentions(call)
        .choose(
            new Choices(chosen.muted(), chosen.archived(), chosen.markedUnread(), chosen.version()))
        .thenApply(_ -> Response.empty(204));
  }

  static CompletableFuture<Response> join(Call call, boolean joined) {
    return attentions(call).join(joined).thenApply(_ -> Response.empty(204));
  }

  private static Attentions attentions(Call call) {
    return new Attentions(call.whileAwaited(), call.address(), call.conversation());
  }

  private static Body body(Call call, Attentions.State state) {
    Attention attention = state.attention();
    return new Body(
        call.conversation(),
        state.title(),
        state.readVersion(),
        MentionBody.of(attention.mention()),
        attention.muted(),
        attention.archived(),
        attention.markedUnread(),
        attention.joined());
  }
}
