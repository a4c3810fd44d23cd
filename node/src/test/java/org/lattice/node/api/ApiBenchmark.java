package org.lattice.node.api;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.node.launch.LocalFederation;
import org.lattice.protocol.proto.ClientProto.ClientFrame;

/** Times each call on small and large data, through a domain that follows the conversations. */
public final class ApiBenchmark {
  private static final int CONVERSATIONS = 30_000;
  private static final int MESSAGES = 10_000;
  private static final int VERSIONS = 1_000_000;
  private static final int WINDOW = 4000;
  private static final int REPEATS = 9;

  private final Program host;
  private final Program reader;

  private record Pad(String path, String message, long version) {}

  private ApiBenchmark(Program host, Program reader) {
    this.host = host;
    this.reader = reader;
  }

  /** Takes a folder for the federation. One that an earlier run filled is used as it is. */
  public static void main(String[] args) throws Exception {
    var options = LocalFederation.Options.of(Path.of(args[0]), List.of("a.test", "b.test"));
    try (LocalFederation federation = LocalFederation.start(options)) {
      Program host = Program.signUp(federation.domain("a.test"), "alice");
      var few = new ApiBenchmark(host, Program.signUp(federation.domain("b.test"), "few"));
      var many = new ApiBenchmark(host, Program.signUp(federation.domain("b.test"), "many"));
      Pad small = few.fill("small", 10, 1);
      Pad wide = few.fill("wide", MESSAGES, 1);
      Pad deep = few.fill("deep", 1, VERSIONS);
      many.fillInbox();
      System.out.println("data, call, first ms, median of the next " + REPEATS + " ms, bytes");
      few.timeConversation("10 messages", small);
      few.timeConversation("10,000 messages", wide);
      few.timeConversation("1,000,000 versions", deep);
      few.timeInbox("those 3 conversations");
      many.timeInbox("30,000 conversations");
    }
  }

  private void timeConversation(String data, Pad pad) throws Exception {
    String path = pad.path();
    String message = path + "/messages/" + pad.message();
    String edit =
        "{'version':%s,'edits':[{'position':0,'insert':'x'}]}".formatted(pad.version() / 2);
    String key = "repeat-" + System.currentTimeMillis();
    time(data, "read", _ -> "GET " + path, "");
    time(data, "read a message", _ -> "GET " + message, "");
    time(
        data,
        "read an earlier version",
        i -> "GET " + path + "?version=" + Math.max(1, pad.version() - 1 - i),
        "");
    time(
        data,
        "read the next version",
        i -> "GET " + path + "?version=" + (Math.max(1, pad.version() - 10) + i),
        "");
    time(data, "changes", _ -> "GET " + path + "/changes?after=" + pad.version() / 2, "");
    for (String format : List.of("markdown", "html", "history")) {
      time(data, "export " + format, _ -> "GET " + path + "/export?format=" + format, "");
    }
    time(data, "post", _ -> "POST " + path + "/messages", "{'text':'hello'}");
    time(
        data,
        "post, repeated",
        _ -> "POST " + path + "/messages",
        "{'text':'x'}",
        "Idempotency-Key",
        key);
    time(data, "edit at half the history", _ -> "PATCH " + message, edit);
    time(
        data,
        "add a participant",
        i -> "PUT " + path + "/participants/u" + i + "@b.test",
        "{'role':'reader'}");
    time(data, "mark read", _ -> "PUT " + path + "/read", "{'version':" + pad.version() + "}");
    timeStream(data, pad);
  }

  /** Once only: from version 0 to the newest. */
  private void timeStream(String data, Pad pad) throws Exception {
    long start = System.nanoTime();
    try (Program.Events events = reader.follow(pad.path() + "/events?after=0")) {
      for (long version = 0; version <= pad.version(); version++) {
        checkState(events.next().startsWith("id: " + version + " "), "no version %s", version);
      }
    }
    System.out.printf(
        "%-22s %-26s %9.1f%n", data, "stream it all", (System.nanoTime() - start) / 1e6);
  }

  private void timeInbox(String data) throws Exception {
    time(data, "list", _ -> "GET conversations", "");
    time(data, "private replies", _ -> "GET conversations?parent=a.test/small", "");
    time(data, "search, common word", _ -> "GET conversations?q=incident", "");
    time(data, "search, no match", i -> "GET conversations?q=nowhere" + i, "");
    time(data, "create", _ -> "POST conversations", "{'text':'hello'}");
    time(data, "tokens", _ -> "GET tokens", "");
    time(data, "refused", _ -> "GET refused", "");
  }

  private void time(
      String data, String name, IntFunction<String> request, String json, String... headers)
      throws Exception {
    double[] millis = new double[1 + REPEATS];
    long bytes = 0;
    for (int i = 0; i < millis.length; i++) {
      long start = System.nanoTime();
      HttpResponse<InputStream> response =
          Program.HTTP.send(
              reader.request(request.apply(i), json, headers),
              HttpResponse.BodyHandlers.ofInputStream());
      try (InputStream body = response.body()) {
        bytes = body.transferTo(OutputStream.nullOutputStream());
      }
      millis[i] = (System.nanoTime() - start) / 1e6;
      if (response.statusCode() >= 300 || response.statusCode() == 202) {
        name += " (answered " + response.statusCode() + ")";
      }
    }
    Arrays.sort(millis, 1, millis.length);
    System.out.printf(
        "%-22s %-26s %9.1f %9.1f %10d%n", data, name, millis[0], millis[1 + REPEATS / 2], bytes);
  }

  private Pad fill(String name, int messages, int versions) throws Exception {
    Program.Answer created = create(name);
    String path = "conversations/" + created.at("/conversation");
    long message = Long.parseLong(created.at("/message"));
    int total = Math.max(messages, versions);
    if (host.call("GET " + path + "/changes?after=" + total).status() != 200) {
      type(
          created.at("/conversation"),
          total - 1,
          number ->
              messages > 1
                  ? List.of(new Op.AddMessage(number, 0), insert(number, 0, prose(number, 25)))
                  : List.of(
                      insert(
                          message,
                          number - 1,
                          number % 6 == 0 ? " " : Character.toString('a' + number % 23))));
    }
    reader.await(path, total);
    return new Pad(path, Long.toString(message), total);
  }

  private void fillInbox() throws Exception {
    if (host.call("GET conversations/a.test/n" + CONVERSATIONS).status() != 200) {
      try (var callers = Executors.newFixedThreadPool(64)) {
        List<Future<?>> calls = new ArrayList<>();
        for (int i = 1; i <= CONVERSATIONS; i++) {
          String name = "n" + i;
          calls.add(callers.submit(() -> create(name)));
        }
        for (Future<?> call : calls) {
          call.get();
        }
      }
    }
    reader.await("conversations/a.test/n" + CONVERSATIONS, 1);
  }

  private Program.Answer create(String name) throws Exception {
    String body =
        "{'name':'%s','title':'Incident %s','text':'%s','participants':[{'address':'%s','role':'editor'}]}"
            .formatted(name, name, prose(name.hashCode(), 150), reader.address());
    return host.write(name, "POST conversations", body).ok();
  }

  /** Submits one writer's deltas over a socket, which is far quicker than a call for each. */
  private void type(String conversation, int deltas, IntFunction<List<Op>> ops) throws Exception {
    URI url = URI.create(host.node().resolve("/v1/socket").toString().replace("http", "ws"));
    WebSocket socket =
        Program.HTTP.newWebSocketBuilder().buildAsync(url, new WebSocket.Listener() {}).join();
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    frame.addMessagesBuilder().getHelloBuilder().setProtocol(1).setToken(host.token());
    WriterId writer = new WriterId(host.address(), 1);
    ByteString link = ByteString.EMPTY;
    for (int number = 1; number <= deltas; number++) {
      Delta delta =
          Delta.of(
              writer, number, 0, Conversation.firstHash(conversation), link, ops.apply(number));
      link = delta.link();
      frame
          .addMessagesBuilder()
          .getSubmitBuilder()
          .setConversation(conversation)
          .setDelta(delta.bytes());
      if (number % WINDOW == 0 || number == deltas) {
        socket.sendBinary(ByteBuffer.wrap(frame.build().toByteArray()), true).join();
        frame.clear();
        host.await("conversations/" + conversation, 1L + number);
      }
    }
    socket.abort();
  }

  private static Op insert(long message, int position, String text) {
    return new Op.Edit(message, List.of(new Step.Insert(position, text, Attributes.NONE)));
  }

  /** Made-up words, a few common and most rare. */
  private static String prose(long seed, int words) {
    Random random = new Random(seed);
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < words; i++) {
      long rank = (long) Math.pow(50_000, random.nextDouble());
      text.append(Long.toString(rank * 2_654_435_761L % 60_000_000, 36)).append(' ');
    }
    return text.toString();
  }
}
