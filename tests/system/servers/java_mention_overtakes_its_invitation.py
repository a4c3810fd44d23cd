"""With no fault, the Java client's mention overtakes the invitation that was made before it.

In one turn a program creates a conversation, invites Cat and mentions her. Later, in one turn, it
types, invites Dan and mentions him. The control mentions each two seconds after the invitation.
"""

import os
import subprocess
from pathlib import Path

from rig import CONTROL, LATTICE, Rig, each, main, need

PROGRAM = """
import java.net.URI;
import java.util.*;
import org.lattice.client.*;
import org.lattice.client.net.*;
import org.lattice.document.*;
import org.lattice.network.NettyLoop;

void main(String[] args) throws Exception {
  NettyLoop loop = new NettyLoop("lattice", Throwable::printStackTrace);
  var settings = new Client.Settings(
      new Credentials("ann@alpha.test", args[1]), List.of(URI.create(args[0])));
  Client client = new Client(loop, new WebSocketTransport(loop), settings, ClientListener.NONE);
  boolean control = Boolean.parseBoolean(args[2]);
  loop.execute(client::connect);
  Thread.sleep(2000);
  OpenConversation[] made = {null};
  long message = 7;
  for (String guest : List.of("cat@alpha.test", "dan@alpha.test")) {
    Runnable mention = () -> made[0].edit(
        it -> it.insert(message, 0, "@you", Attributes.of(Map.of("mention", guest))));
    loop.execute(() -> {
      if (made[0] == null) {
        made[0] = client.create(
            "alpha.test/outage", new ConversationListener() {}, it -> it.addMessage(message, 0));
      }
      made[0].edit(it -> it.insert(message, 0, " Look. "));
      made[0].invite(guest, Role.EDITOR);
      if (control) loop.schedule(2_000_000_000L, mention); else mention.run();
    });
    Thread.sleep(4000);
  }
  loop.execute(() -> System.exit(made[0].saveState() == SaveState.SAVED ? 0 : 1));
}
"""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat", "dan"))
    (rig.folder / "Program.java").write_text(PROGRAM)
    java = os.environ["JAVA_HOME"] + "/bin/java" if "JAVA_HOME" in os.environ else "java"
    done = subprocess.run(
        [java, "-Xmx256m", "-cp", f"{Path(LATTICE).parent.parent}/lib/*",
         rig.folder / "Program.java", f"http://127.0.0.1:{alpha.nodes[0].port}",
         alpha.tokens["ann"], str(CONTROL)], timeout=120)
    need(done.returncode == 0, "the program failed")
    path = "/conversations/alpha.test/outage/attention"
    missed = [who for who in ("cat", "dan") if not alpha.save(who, "GET", path).get("mention")]
    return f"no mention for {missed}" if missed else None


main(story)
