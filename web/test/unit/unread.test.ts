import { expect, test } from "vitest";
import { editedByOthers } from "../../src/app/conversation/unread";

/** Version N edits message N, and Bob made the third. Pages have two versions at most. */
function server(head: number, failsAfter = head) {
  const changes = Array.from({ length: head }, (_, i) => ({
    author: i + 1 === 3 ? "bob@a.example" : "ann@a.example",
    writer: 0,
    number: 0,
    timeMs: i + 1,
    ops: [{ kind: "edit" as const, message: i + 1, steps: [] }],
  }));
  return {
    changes: (_: string, after: number) =>
      after >= failsAfter
        ? Promise.reject(new Error("No node answers."))
        : Promise.resolve({ changes: changes.slice(after, after + 2), more: after + 2 < head }),
  };
}

const messages = Array.from({ length: 40 }, (_, i) => ({
  id: i + 1,
  author: i + 1 === 3 ? "bob@a.example" : "ann@a.example",
  editors: [],
  timeMs: i + 1,
  changedMs: i + 1,
}));

async function unread(api: ReturnType<typeof server>, count: number) {
  const reading = { conversation: "a.example/talk", reader: "bob@a.example" };
  const { news } = await editedByOthers(api, { ...reading, messages: messages.slice(0, count) }, 1);
  return Object.fromEntries(news);
}

test("finds what is new beyond a short page, each with the version before it", async () => {
  expect(await unread(server(6), 6)).toEqual({ 2: 1, 4: 3, 5: 4, 6: 5 });
});

test("when a later page fails, what has changed since is new too", async () => {
  expect(await unread(server(7, 5), 7)).toEqual({ 2: 1, 4: 3, 5: 4, 6: 5, 7: 5 });
});

test("reads only so many pages", async () => {
  expect(await unread(server(1000), 40)).toMatchObject({ 33: 32, 34: 33, 40: 33 });
});

test("guesses nothing if it gets no change at all", async () => {
  await expect(unread(server(7, 1), 7)).rejects.toThrow();
});
