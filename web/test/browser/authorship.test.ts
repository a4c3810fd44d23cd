import { expect, test } from "vitest";
import { HttpApi, NO_ATTRIBUTES } from "../../src/client";
import {
  ALICE,
  BOB,
  CAROL,
  credentialsOf,
  homeOf,
  join,
  saved,
  startConversation,
} from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

test("a message names who changed it: live, after a reload, in playback, the API and both exports", async () => {
  const conversation = await startConversation([BOB], (edits) => {
    edits.post("Do NOT pay");
    edits.post("Untouched");
  });
  const [alice, bob] = [
    await Person.arrive(ALICE, conversation.id),
    await Person.arrive(BOB, conversation.id),
  ];
  await bob.point(1, "Untouched");
  await bob.press("Control+Alt+m");
  await bob.type("A reply is no edit");
  await bob.point(0, "NOT ", "select");
  await bob.press("Backspace");
  const notes = (person: Person) =>
    expect.poll(() => person.page.locator(".edited").allInnerTexts());
  const note = [expect.stringMatching(`^Edited by ${BOB} · .*\\d`)];
  await notes(alice).toEqual(note);
  await notes(bob).toEqual(note);
  await bob.page.reload();
  await notes(bob).toEqual(note);
  await inspectWideAndNarrow(bob, "edited");
  await alice.button("Play back the history").click();
  await alice.page.getByRole("slider").press("End");
  await notes(alice).toEqual(note);

  for (const reader of [ALICE, BOB]) {
    const { token } = await credentialsOf(reader);
    const [node] = homeOf(reader).urls;
    const read = async (query: string) => {
      const headers = { Authorization: `Bearer ${token}` };
      const answer = await fetch(`${node}/v1/conversations/${conversation.id}${query}`, {
        headers,
      });
      return (
        (await answer.json()) as {
          messages: { editors: string[]; timeMs: number; changedMs: number }[];
        }
      ).messages;
    };
    const messages = await read("");
    expect(messages.map(({ editors }) => editors)).toEqual([[BOB], [], []]);
    expect(messages[0]?.changedMs).toBeGreaterThan(messages[0]?.timeMs ?? Infinity);
    expect((await read("?version=2")).map(({ editors }) => editors)).toEqual([[], []]);
    for (const format of ["markdown", "html"] as const) {
      const file = await new HttpApi(() => homeOf(reader).urls, token).export(
        conversation.id,
        format,
      );
      expect((await file.text()).match(/edited by .*?, last changed/g)).toEqual([
        `edited by ${BOB}, last changed`,
      ]);
    }
  }
});

test("edits that a page missed while it was offline are named too", async () => {
  const conversation = await startConversation([BOB, CAROL], (edits) => edits.post("Start."));
  const bob = await Person.arrive(BOB, conversation.id, { cuttable: true });
  bob.linked = false;
  const carol = await join(CAROL, conversation.id);
  const message = carol.document?.messages[0] ?? expect.unreachable();
  for (let i = 0; i < 400; i++)
    carol.edit((edits) =>
      edits.insert(message, undefined, [{ text: "x", attributes: NO_ATTRIBUTES }]),
    );
  await saved(carol);
  const witness = await join(BOB, conversation.id);
  await expect.poll(() => witness.version).toBe(402);
  bob.linked = true;
  await bob.reads(`Edited by ${CAROL}`);
});

test("the page says which keys and history its server has only the host's word for", async () => {
  const { id } = await startConversation([BOB], (edits) => edits.post("Start."));
  const bob = await Person.arrive(BOB, id, { cuttable: true });
  const noticesAfter = (vouched: string[], hostsWordThrough = 0n) =>
    expect.poll(() => {
      bob.hear({ case: "status", value: { conversation: id, vouched, hostsWordThrough } });
      return bob.page.locator(".notices").innerText();
    });
  await noticesAfter(["delta.test", "gamma.test"]).toContain(
    "alpha.test vouches for delta.test and gamma.test",
  );
  await inspectWideAndNarrow(bob, "vouched");
  await noticesAfter([]).toBe("");
  await noticesAfter([], 1n).toContain("alpha.test vouches for part of this history");
});

test("a deleted message keeps its private replies", async () => {
  const conversation = await startConversation([BOB], (edits) => edits.post("Question"));
  const bob = await Person.arrive(BOB, conversation.id);
  await bob.choose(0, "Reply privately");
  await bob.button("Start private reply").click();
  await bob.reads("Only the people here can see it");
  await bob.composer.click();
  await bob.type("Between us");
  const alice = await Person.arrive(ALICE, conversation.id);
  const reply = alice.page.locator(".private-reply").getByText("Between us");
  await reply.waitFor();
  await alice.choose(0, "Delete");
  await alice.reads("stays in the history");
  await alice.button("Delete").click();
  await alice.reads("This message was deleted");
  await alice.page.reload();
  await reply.waitFor();
  await inspectWideAndNarrow(alice, "deleted-with-private-reply");
});
