package org.lattice.node.api;

import java.util.Map;

/** {@link Lines} as in release 0.4.0. See {@link Readings}. */
final class EarlierLines extends Lines {
  @Override
  void addLink(String label, String url, Map<String, String> style) {
    add(label.isEmpty() ? url : label, linked(style, url), Map.of());
    if (!label.isEmpty()) {
      endLink(url);
    }
  }

  @Override
  void endLink(String url) {
    if (isTooLong(url)) {
      add(" " + url, Map.of());
    }
  }
}
