import type { Conversation } from "../../src/client";
import { CAROL, saved } from "./federation";
import type { Person } from "./person";

/**
 * Cuts Bob's link, and has him remove Carol, whom Alice then makes an owner. An editor may not remove
 * an owner, so that and all that he types after it will be refused.
 */
export async function doomEdits(alice: Conversation, bob: Person): Promise<void> {
  alice.edit((edits) => edits.setParticipant(CAROL, "editor"));
  await bob.button("People: 3").waitFor();
  bob.linked = false;
  await bob.button("People: 3").click();
  await bob.button(`Remove ${CAROL}`).click();
  await bob.press("Escape");
  alice.edit((edits) => edits.setParticipant(CAROL, "owner"));
  await saved(alice);
}
