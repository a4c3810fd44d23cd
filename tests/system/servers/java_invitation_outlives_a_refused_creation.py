"""The Java client's `invite` after a refused creation lets its guest into the old conversation.

A program creates a conversation whose name is taken, and up to 20 ms later, before it has heard of
the refusal, invites Cat. "If the creation is refused, so is this." The control invites at once.
"""

import os
import subprocess
from pathlib import Path

from rig import CONTROL, LATTICE, Rig, each, main, need

PROGRAM = """
import java.net.URI;
import java.util.List;
import java.util.concurrent.*;
import org.lattice.client.*;
import org.lattice.client.net.*;
import org.lattice.document.*;
import org.lattice.network.NettyLoop;

void main(String[] args) throws Exception {
  NettyLoop loop = new NettyLoop("lattice", Throwable::printStackTrace);
  var settings = new Client.Settings(
      new Credentials("ann@alpha.test", args[1]), List.of(URI.create(args[0])));
  Client client = new Client(loop, new WebSocketTransport(loop), settings, ClientListener.NONE);
  loop.execute(client::connect);
  Thread.sleep(2000);
  for (int i = 0; i < Integer.parseInt(args[2]); i++) {
    String id = "alpha.test/outage" + i;
    long nanos = Long.parseLong(args[3]) * i;
    loop.execute(() -> {
      boolean[] refused = {false};
      var listener = new ConversationListener() {
        public void refused(Unsaved lost, String code, String reason) { refused[0] = true; }
      };
      OpenConversation made = client.create(
          id, listener, editor -> editor.setAttribute("title", "New"));
      Runnable invite = () -> {
        if (!refused[0]) made.invite("cat@alpha.test", Role.EDITOR);
      };
      if (nanos == 0) invite.run(); else loop.schedule(nanos, invite);
    });
    Thread.sleep(200);
  }
  Thread.sleep(1000);
  System.exit(0);
}
"""
TRIES = 40


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    old = [alpha.create("ann", f"outage{n}") for n in range(TRIES)]
    (rig.folder / "Program.java").write_text(PROGRAM)
    java = os.environ["JAVA_HOME"] + "/bin/java" if "JAVA_HOME" in os.environ else "java"
    done = subprocess.run(
        [java, "-Xmx256m", "-cp", f"{Path(LATTICE).parent.parent}/lib/*",
         rig.folder / "Program.java", f"http://127.0.0.1:{alpha.nodes[1].port}",
         alpha.tokens["ann"], str(TRIES), "0" if CONTROL else "500000"], timeout=120)
    need(done.returncode == 0, "the program failed")
    read = [one for one in old if alpha.read("cat", one) == ["first"]]
    return f"Cat reads {len(read)} of {TRIES} old conversations" if read else None


main(story)
