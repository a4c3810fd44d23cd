package org.lattice.load.audit;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.lattice.load.audit.Servers.Copy;
import org.lattice.load.audit.Servers.Page;

/** Streams one domain's copies of many conversations, in few requests of bounded size. */
final class Download {
  private static final int CONVERSATIONS_A_REQUEST = 200;
  private static final int ENTRIES_A_REQUEST = 10_000;

  /** Takes one conversation: its head, then its entries in order, then the end. */
  interface Reader {
    String conversation();

    void begin(Copy copy);

    void entries(long afterVersion, List<ByteString> entries);

    void end();
  }

  /** {@link Servers#heads}, or the dearer {@link Servers#inspect}. */
  interface Heads {
    List<Copy> of(int domain, List<String> conversations) throws IOException;
  }

  private record Rest(Reader reader, long afterVersion, long head) {
    Page page() {
      int limit = (int) Math.min(head - afterVersion, ENTRIES_A_REQUEST);
      return new Page(reader.conversation(), afterVersion, limit);
    }
  }

  private Download() {}

  static void run(Servers servers, Heads heads, int domain, List<? extends Reader> readers)
      throws IOException {
    for (List<? extends Reader> batch : Lists.partition(readers, CONVERSATIONS_A_REQUEST)) {
      List<Copy> copies = heads.of(domain, Lists.transform(batch, Reader::conversation));
      var queue = new ArrayDeque<Rest>();
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).begin(copies.get(i));
        goOn(new Rest(batch.get(i), 0, copies.get(i).version()), queue);
      }
      while (!queue.isEmpty()) {
        request(servers, domain, queue);
      }
    }
  }

  private static void request(Servers servers, int domain, ArrayDeque<Rest> queue)
      throws IOException {
    var asked = new ArrayList<Rest>();
    int entries = 0;
    while (!queue.isEmpty() && entries < ENTRIES_A_REQUEST) {
      asked.add(queue.remove());
      entries += asked.getLast().page().limit();
    }
    List<List<ByteString>> answers = servers.history(domain, Lists.transform(asked, Rest::page));
    boolean exhausted = answers.stream().allMatch(List::isEmpty);
    for (int i = 0; i < asked.size(); i++) {
      Rest rest = asked.get(i);
      List<ByteString> page = answers.get(i);
      if (exhausted) {
        rest.reader().end();
      } else {
        rest.reader().entries(rest.afterVersion(), page);
        goOn(new Rest(rest.reader(), rest.afterVersion() + page.size(), rest.head()), queue);
      }
    }
  }

  private static void goOn(Rest rest, ArrayDeque<Rest> queue) {
    if (rest.afterVersion() < rest.head()) {
      queue.add(rest);
    } else {
      rest.reader().end();
    }
  }
}
