package org.lattice.load.pages;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.URI;
import java.util.List;
import java.util.Map;
import org.lattice.load.support.BenchException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One window of the browser. Its scripts are functions, whose arguments are passed as JSON. */
record Page(Chromium browser, String session) {
  /** Returns once the page is there, which may be before its scripts have run. */
  void visit(URI url) {
    JsonNode result = browser.call(session, "Page.navigate", Map.of("url", url.toString()));
    if (result.has("errorText")) {
      throw new BenchException("Chromium cannot load " + url + ": " + result.get("errorText"));
    }
  }

  JsonNode run(String function, Object... arguments) {
    String call =
        "(%s)(...%s)".formatted(function, JsonMapper.shared().writeValueAsString(arguments));
    JsonNode result =
        browser.call(
            session,
            "Runtime.evaluate",
            Map.of("expression", call, "awaitPromise", true, "returnByValue", true));
    if (result.has("exceptionDetails")) {
      throw new BenchException("a page failed: " + result.get("exceptionDetails"));
    }
    return result.at("/result/value");
  }

  /** Runs a function until it returns true. Returns false if patience ran out first. */
  boolean await(String function, Object... arguments) throws InterruptedException {
    long endNanos = System.nanoTime() + SECONDS.toNanos(Chromium.PATIENCE_SECONDS);
    while (!run(function, arguments).asBoolean(false)) {
      if (System.nanoTime() - endNanos > 0) {
        return false;
      }
      Thread.sleep(Chromium.POLL_MILLIS);
    }
    return true;
  }

  /** Does not wait for the page, as a finger would not. */
  void press(String key) {
    for (String type : List.of("keyDown", "keyUp")) {
      var _ =
          browser.send(
              session, "Input.dispatchKeyEvent", Map.of("type", type, "key", key, "text", key));
    }
  }
}
