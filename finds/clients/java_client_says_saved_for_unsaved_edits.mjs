// The relay is paused. A Java program types, closes the conversation and opens it again; a second client carries on with `resend`, as after a restart.
// The host never sees the edit, yet conversation.saveState() says SAVED. With --control the first program keeps its conversation open.
// It needs Java 25 in JAVA_HOME, and takes the client from the launcher's own lib folder.
import { spawn } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { LATTICE, control, run, temp, until } from "./rig.mjs";

const PROGRAM = `
import java.net.URI;
import java.util.List;
import java.util.concurrent.*;
import org.lattice.client.*;
import org.lattice.client.net.WebSocketTransport;
import org.lattice.network.NettyLoop;

public class Typist {
  static final NettyLoop loop = new NettyLoop("lattice", Throwable::printStackTrace);

  static <T> T on(Callable<T> task) throws Exception {
    FutureTask<T> result = new FutureTask<>(task);
    loop.execute(result);
    return result.get();
  }

  static Client connect(String[] args) throws Exception {
    var settings = new Client.Settings(new Credentials(args[1], args[2]), List.of(URI.create(args[0])));
    Client client = new Client(loop, new WebSocketTransport(loop), settings, ClientListener.NONE);
    loop.execute(client::connect);
    return client;
  }

  static OpenConversation open(Client client, String id) throws Exception {
    OpenConversation conversation = on(() -> client.open(id, ConversationListener.NONE));
    while (!on(conversation::isEditable)) Thread.sleep(20);
    return conversation;
  }

  static void report(String when, Client client, OpenConversation conversation) throws Exception {
    System.out.println(on(() -> when + ": " + conversation.saveState() + ", unsaved " + client.unsaved().stream().map(Unsaved::text).toList()));
  }

  public static void main(String[] args) throws Exception {
    Client client = connect(args);
    OpenConversation first = open(client, args[3]);
    System.out.println("open");
    System.in.read();
    on(() -> first.edit(editor -> editor.insert(Long.parseLong(args[4]), 0, "Evacuate")));
    while (on(first::saveState) != SaveState.HELD) Thread.sleep(20);
    report("after typing", client, first);
    if (args[5].equals("false")) {
      loop.execute(first::close);
      report("after reopening", client, open(client, args[3]));
      List<Unsaved> kept = on(client::unsaved);
      loop.execute(client::disconnect);
      Client next = connect(args);
      loop.execute(() -> kept.forEach(unsaved -> next.resend(unsaved, ConversationListener.NONE)));
      report("after a restart", next, open(next, args[3]));
    }
    System.out.println("done");
    System.exit(0);
  }
}`;

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "beta.test")];
  const id = await ann.create("Notes", [bob]);
  const message = (await bob.api("GET", `conversations/${id}`)).messages[0].id;
  fs.writeFileSync(path.join(temp, "Typist.java"), PROGRAM);
  const jars = path.join(path.dirname(fs.realpathSync(LATTICE)), "../lib/*");
  const command = process.env.JAVA_HOME ? path.join(process.env.JAVA_HOME, "bin/java") : "java";
  const words = [bob.urls[0], bob.address, bob.token, id, `${message}`, `${control}`];
  const java = spawn(command, ["-Xmx300m", "-cp", jars, path.join(temp, "Typist.java"), ...words], { stdio: ["pipe", "pipe", "inherit"] });
  let said = "";
  java.stdout.on("data", (data) => (said += data));
  try {
    await until("the Java program", () => said.includes("open\n"));
    federation.relay("SIGSTOP");
    java.stdin.write("\n");
    await until("the Java program's end", () => said.includes("done\n"));
    const texts = await ann.texts(id);
    console.log(`${said}the host has ${JSON.stringify(texts)}`);
    if (texts[0] !== "Notes") throw new Error("the edit got through");
    if (said.includes(": SAVED")) return "saveState() says SAVED for a conversation whose edit the host has never seen";
  } finally {
    java.kill();
  }
});
