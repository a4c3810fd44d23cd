import { expect, test } from "vitest";
import { editedByOthers } from "../../src/app/conversation/unread";

/** Version N edits message N, and Bob made the third. Pages have two versions at most. */
function server(head: number, failsAfter = head) {
  const changes = Array.from({ length: head }, (_, i) => ({
    author: i + 1 === 3 ? "bob@a.example" : "ann@a.example",
    writer: 0,
    number: 0,
    timeMs: 0,
    ops: [{ kind: "edit" as const, message: i + 1, steps: [] }],
  }));
  return {
    changes: (_: string, after: number) =>
      after >= failsAfter
        ? Promise.reject(new Error("No node answers."))
        : Promise.resolve({ changes: changes.slice(after, after + 2), more: after + 2 < head }),
  };
}

const unread = async (api: ReturnType<typeof server>) => [
  ...(await editedByOthers(api, "a.example/talk", 1, "bob@a.example")),
];

test("finds what is new beyond a short page", async () => {
  expect(await unread(server(6))).toEqual([2, 4, 5, 6]);
});

test("keeps what it has found when a later page fails", async () => {
  expect(await unread(server(6, 5))).toEqual([2, 4, 5]);
});

test("reads only so many pages", async () => {
  expect((await unread(server(1000))).at(-1)).toBe(33);
});
