import { expect, test } from "vitest";
import { ALICE, BOB, CAROL, startConversation } from "../support/federation";
import { Person } from "../support/person";

test("an empty conversation that opens late leaves the focus in the search box", async () => {
  const conversation = await startConversation([BOB]);
  const bob = await Person.arrive(BOB);
  const search = bob.page.getByLabel("Search", { exact: true });
  await search.click();
  await bob.page.evaluate((id) => (location.hash = `#/${id}`), conversation.id);
  await bob.composer.waitFor();
  await bob.type("secret");
  expect(await search.inputValue()).toBe("secret");
});

test("offline, a private reply takes only people who were last seen in its parent", async () => {
  const parent = await startConversation([BOB, CAROL], (edits) => edits.post("Who?"));
  const bob = await Person.arrive(BOB, parent.id);
  await bob.page.locator(`a[href="#/${parent.id}"]`).first().waitFor();
  await bob.choose(0, "Reply privately");
  await bob.button("Start private reply").click();
  await bob.reads("Only the people here can see it");
  await bob.page.route("**/v1/**", (route) => route.abort());
  await bob.button("People: 2").click();
  const addresses = bob.page.getByLabel("Addresses to add");
  await addresses.fill(`not.${ALICE}`);
  await bob.press("Enter");
  await bob.reads("Your server cannot be reached");
  await addresses.fill(CAROL);
  await bob.press("Enter");
  await bob.button(`Remove ${CAROL}`).waitFor();
});
