import { expect, test } from "vitest";
import { BOB, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { inspectWideAndNarrow } from "../support/situations";

test("a phrase in quotation marks is found and marked", async () => {
  await startConversation([BOB], (edits) => edits.post("We zfail zover now."));
  await startConversation([BOB], (edits) => edits.post("It is zover if we zfail."));
  const bob = await Person.arrive(BOB);
  const snippets = () => bob.page.locator(".inbox .snippet").allInnerTexts();
  await bob.page.locator("#search").fill("zfail zover");
  await expect.poll(async () => (await snippets()).length).toBe(2);

  await bob.page.locator("#search").fill("“zfail zover”");

  await expect.poll(snippets).toEqual(["We zfail zover now."]);
  const marked = () =>
    [...(CSS.highlights.get("in-inbox") ?? [])].map((it) => (it as Range).toString());
  await expect.poll(() => bob.page.evaluate(marked)).toEqual(["zfail zover"]);
});

test("a search that left out old conversations says so", async () => {
  const bob = await Person.arrive(BOB);
  await bob.page.route("**/v1/conversations?q=*", (route) =>
    route.fulfill({ json: { conversations: [], partial: true } }),
  );

  await bob.page.locator("#search").fill("ancient");

  await bob.reads("Your server is still indexing them");
  await inspectWideAndNarrow(bob, "search-partial");
});
