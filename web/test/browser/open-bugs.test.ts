// Known issues. Each test fails at its last line, and passes only while it does.
import { expect, test } from "vitest";
import { ALICE, freeze, homeOf } from "../support/federation";
import { neighbours } from "../support/neighbours";

test.fails("a second tab shows what is held of the first tab's typing", async () => {
  const { alice, bob } = await neighbours("Text");
  freeze(homeOf(ALICE).pids);
  await bob.point(0, "Text");
  await bob.type(" held");
  await bob.hasStatus("Held by your server");
  bob.page = await bob.newTab(alice.id);
  await bob.editor(0).waitFor();
  await expect.poll(() => bob.texts(), { timeout: 3000 }).toEqual(["Text held"]);
});
