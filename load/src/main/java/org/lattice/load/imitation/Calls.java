package org.lattice.load.imitation;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A page's HTTP calls. Paths are under /v1/. */
public interface Calls {
  /** For a stand-in's clients, since it serves only sockets. */
  Calls NONE =
      new Calls() {
        @Override
        public void get(String path, @Nullable Consumer<String> answer) {}

        @Override
        public void put(String path, String json) {}

        @Override
        public void close() {}
      };

  /** The answer is read and dropped. */
  default void get(String path) {
    get(path, null);
  }

  void get(String path, @Nullable Consumer<String> answer);

  void put(String path, String json);

  /** Runs the task once no call waits. */
  default void whenAnswered(Runnable task) {
    task.run();
  }

  void close();
}
