// While Bob's page is off the network, Ann removes him by mistake, adds him again, and adds a word to the message that he is typing in. His page
// loads the conversation afresh, and puts his caret at the message's end, so the rest of his sentence is saved there, under "Saved".
// With --control she does not remove him.
import { withPage } from "../harness/browser.mjs";
import { control, plain, run, show, sleep, until } from "../harness/rig.mjs";
import { says, type } from "../harness/tabs.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Plan:", [bob]);
  const C = `conversations/${id}`;
  return withPage(bob.urls[0], bob, async (page) => {
    const link = { up: true, sockets: [] };
    await page.routeWebSocket(/socket/, (socket) => (link.up ? link.sockets.push(socket, socket.connectToServer()) : socket.close()));
    await page.reload();
    await page.goto(`/#/${id}`);
    await type(page, "|END");
    await until("it is saved", async () => (await ann.texts(id))[0] === "Plan:|END");
    for (let i = 0; i < 4; i++) await page.keyboard.press("ArrowLeft");
    link.up = false;
    await page.context().setOffline(true);
    for (const socket of link.sockets) await socket.close();
    if (!control) await ann.api("DELETE", `${C}/participants/${bob.address}`);
    const { message, version } = await ann.api("POST", `${C}/messages`, { text: "Oops" });
    await ann.api("DELETE", `${C}/messages/${message}?version=${version}`);
    await ann.api("PUT", `${C}/participants/${bob.address}`, { role: "editor" });
    const client = ann.client();
    const conversation = client.open(id);
    await until("it loads", () => conversation.canEdit);
    conversation.edit((edits) => edits.insert(conversation.document.messages[0], undefined, plain("New ")));
    await until("her word", () => conversation.saveState === "saved");
    client.close();
    await page.keyboard.type("zero ");
    link.up = true;
    await page.context().setOffline(false);
    await page.keyboard.type("one two three four five", { delay: 250 });
    await says(page, "Saved");
    await sleep(1000);
    const [text] = await ann.texts(id);
    if (text !== "New Plan:zero one two three four five|END") return `the message is ${show(text)}`;
  });
}, 1);
