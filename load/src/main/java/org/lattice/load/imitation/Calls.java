package org.lattice.load.imitation;

/** A page's HTTP calls. Paths are under /v1/, and answers are read and dropped. */
public interface Calls {
  /** For a stand-in's clients, since it serves only sockets. */
  Calls NONE =
      new Calls() {
        @Override
        public void get(String path) {}

        @Override
        public void put(String path, String json) {}

        @Override
        public void close() {}
      };

  void get(String path);

  void put(String path, String json);

  void close();
}
