import { expect, test } from "vitest";
import { BOB, startConversation } from "../support/federation";
import { Person } from "../support/person";

test("an invitation is sent only once it has replaced its unchecked form on the disk", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Start."));
  const bob = await Person.arrive(BOB, conversation.id);
  const guest = "carol@beta.test";
  await bob.button("People: 2").click();
  await bob.page.getByLabel("Addresses to add").fill(guest);
  const writesAtEachSend = await bob.page.evaluateHandle((address) => {
    const counts: number[] = [];
    let writes = 0;
    IDBTransaction.prototype.commit = new Proxy(Reflect.get(IDBTransaction.prototype, "commit"), {
      apply(commit, transaction: IDBTransaction) {
        writes++;
        transaction.addEventListener("complete", () => writes--);
        commit.call(transaction);
      },
    });
    WebSocket.prototype.send = new Proxy(Reflect.get(WebSocket.prototype, "send"), {
      apply(send, socket: WebSocket, [frame]: [Uint8Array<ArrayBuffer>]) {
        if (new TextDecoder().decode(frame).includes(address)) counts.push(writes);
        send.call(socket, frame);
      },
    });
    return counts;
  }, guest);

  await bob.press("Enter");

  await expect.poll(() => conversation.document?.participants.get(guest)).toBe("editor");
  expect((await writesAtEachSend.jsonValue())[0]).toBe(0);
});
