import { expect, test } from "vitest";
import { LocalDocument } from "../../src/client/document/local-document";

function raisedBy(author: string): LocalDocument {
  const document = new LocalDocument();
  const ops = [
    { kind: "setAttribute", key: "rules-wanted", value: "" },
    { kind: "setAttribute", key: "rules", value: "2" },
  ] as const;
  document.applyRemote({ author, writer: 2, number: 1, timeMs: 0, ops });
  return document;
}

test("a server's raise gives the next level, which ends the content", () => {
  const document = raisedBy("_server@a.test");

  expect(document.level).toBe(2);
  expect([...document.content().slice(-2)]).toEqual([4 << 3, 2]);
  expect(LocalDocument.load(document.content()).level).toBe(2);
  expect(document.withoutUnsaved().level).toBe(2);
});

test("an editor's attribute raises nothing", () => {
  expect(raisedBy("ann@a.test").level).toBe(1);
});
