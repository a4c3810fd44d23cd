// Prints how the page responds under load: npm run measure. It checks results, never times.
import { expect, onTestFinished, test } from "vitest";
import { newProfile } from "../support/browser";
import { randomFrom } from "../support/documents";
import { ALICE, BOB, CAROL, startConversation } from "../support/federation";
import { Person } from "../support/person";
import { randomText, startHotLoad } from "./hot-load";
import { bareTypingDelays, measure, scrollingFrames, summary, typingDelays } from "./probes";

const TYPISTS = [
  ALICE,
  CAROL,
  "bob@alpha.test",
  "carol@alpha.test",
  "alice@beta.test",
  "carol@beta.test",
  "alice@gamma.test",
  "bob@gamma.test",
];

const report = (what: string, result: string) => process.stdout.write(`${what}: ${result}\n`);
const typedKeys = (text: string | undefined) => text?.match(/Q/g)?.length ?? 0;

test("with hot.json's load", async () => {
  const conversation = await startConversation([BOB, ...TYPISTS.slice(1)], (edits) =>
    edits.post(`start ${randomText(5000)}`),
  );
  const shared = conversation.document?.messages[0];
  const bob = await Person.arrive(BOB, conversation.id, { profile: newProfile() });
  await bob.point(0, "start ");
  const stop = await startHotLoad(conversation, TYPISTS);
  onTestFinished(stop);

  let keys = 0;
  for (const [phase, seconds] of [
    ["warm-up", 20],
    ["first minute", 60],
    ["second minute", 60],
  ] as const) {
    const [version, startMs] = [conversation.version, Date.now()];
    const [typed, bare] = await Promise.all([
      measure(bob, () => typingDelays(bob, seconds)),
      bareTypingDelays(seconds),
    ]);
    const rate = Math.round((1000 * (conversation.version - version)) / (Date.now() - startMs));
    report(
      `hot, ${phase}, typing in the shared message`,
      `${typed.text}; ${rate} deltas/s; ${shared?.items.length ?? 0} characters`,
    );
    report(`hot, ${phase}, typing in a bare text field`, summary(bare));
    keys += typed.samples;
  }
  await bob.screenshot("hot");
  report(
    "hot, scrolling the shared message",
    (await measure(bob, () => scrollingFrames(bob, 5, 40))).text,
  );
  await bob.button("Latest").click();
  report(
    "hot, scrolling the replies",
    (await measure(bob, () => scrollingFrames(bob, 5, -40))).text,
  );
  await bob.screenshot("hot-replies");
  await bob.page.getByRole("textbox").nth(-8).click({ force: true });
  report("hot, typing in a reply", (await measure(bob, () => typingDelays(bob, 15))).text);
  stop();
  await bob.hasStatus("Saved");
  expect(typedKeys(shared?.text)).toBeGreaterThan(keys * 0.8);
});

test("with 10,000 messages", async () => {
  const random = randomFrom(1);
  const conversation = await startConversation([BOB], (edits) => {
    for (let i = 0, top = 0; i < 10_000; i++) {
      const isReply = top !== 0 && random(3) > 0;
      const { id } = edits.post(randomText(20 + random(280)), isReply ? top : 0);
      if (!isReply) top = id;
    }
  });
  const bob = await Person.arrive(BOB, conversation.id, { profile: newProfile() });
  const opens: number[] = [];
  for (let i = 0; i < 5; i++) {
    await bob.page.reload({ waitUntil: "commit" });
    const shown = await bob.page.waitForFunction(
      () => document.querySelector("article") && performance.now(),
    );
    opens.push(Number(await shown.jsonValue()));
  }
  report("10,000 messages, from reload to shown", summary(opens));
  await bob.composer.click();
  const typed = await measure(bob, () => typingDelays(bob, 30));
  report("10,000 messages, typing", typed.text);
  report(
    "10,000 messages, scrolling 2,400 px/s",
    (await measure(bob, () => scrollingFrames(bob, 10, -40))).text,
  );
  report(
    "10,000 messages, scrolling 12,000 px/s",
    (await measure(bob, () => scrollingFrames(bob, 10, -200))).text,
  );
  await bob.screenshot("long");
  await expect
    .poll(() => typedKeys(conversation.document?.messages.at(-1)?.text))
    .toBeGreaterThan(typed.samples * 0.8);
});
