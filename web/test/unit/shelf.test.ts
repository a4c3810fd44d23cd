import { expect, test, vi } from "vitest";
import { Shelf } from "../../src/app/files/shelf";
import { type FileInfo, HttpApi } from "../../src/client";

function apiWithFilesOf(bytes: number) {
  const api = new HttpApi(() => []);
  const downloads = vi.spyOn(api, "file").mockResolvedValue(new Blob([new Uint8Array(bytes)]));
  const visit = (conversation: string) =>
    Shelf.of(api, conversation).picture({ digest: "ab", type: "image/png" } as FileInfo);
  return { visit, downloaded: () => downloads.mock.calls.map(([conversation]) => conversation) };
}

test("a picture is downloaded once, however often its conversation is visited", async () => {
  const { visit, downloaded } = apiWithFilesOf(100);
  for (const conversation of "ababab") await visit(conversation);
  expect(downloaded().join("")).toBe("ab");
});

test("the picture that was shown longest ago makes room", async () => {
  const { visit, downloaded } = apiWithFilesOf(20 << 20);
  for (const conversation of "abcdeafab") await visit(conversation);
  expect(downloaded().join("")).toBe("abcdefb");
});

test("another account gets none of them", async () => {
  await apiWithFilesOf(100).visit("a");
  const { visit, downloaded } = apiWithFilesOf(100);
  await visit("a");
  expect(downloaded()).toEqual(["a"]);
});
