"""An invitation that the Java client repeats as it is refused opens the old conversation.

A program creates a conversation whose name is taken, and invites Cat. It hears of the invitation's
refusal first, while the conversation is still editable, and tries once more. The control does not.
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
  boolean[] retried = {control};
  var listener = new ConversationListener() {
    public void refused(Unsaved lost, String code, String reason) {
      boolean isCreation = lost.deltas().getFirst().writer().equals(made[0].writer());
      System.out.println(code + ", creation " + isCreation + ", editable " + made[0].isEditable());
      if (!isCreation && !retried[0] && made[0].isEditable()) {
        retried[0] = true;
        made[0].invite("cat@alpha.test", Role.EDITOR);
      }
    }
  };
  loop.execute(() -> {
    made[0] = client.create("alpha.test/outage", listener, it -> it.setAttribute("title", "New"));
    made[0].invite("cat@alpha.test", Role.EDITOR);
  });
  Thread.sleep(4000);
  System.exit(0);
}
"""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    old = alpha.create("ann", "outage")
    (rig.folder / "Program.java").write_text(PROGRAM)
    java = os.environ["JAVA_HOME"] + "/bin/java" if "JAVA_HOME" in os.environ else "java"
    done = subprocess.run(
        [java, "-Xmx256m", "-cp", f"{Path(LATTICE).parent.parent}/lib/*",
         rig.folder / "Program.java", f"http://127.0.0.1:{alpha.nodes[0].port}",
         alpha.tokens["ann"], str(CONTROL)], timeout=120)
    need(done.returncode == 0, "the program failed")
    return "Cat reads the old conversation" if alpha.read("cat", old) == ["first"] else None


main(story)
