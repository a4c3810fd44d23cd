import { fromBinary } from "@bufbuild/protobuf";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import type { Role } from "../../src/client/document/ops";
import { DeltaSchema } from "../../src/client/generated/lattice/document_pb";
import { roleChange } from "../../src/client/session/role-changes";
import type { Submission } from "../../src/client/session/submission";
import { effectOf } from "../../src/client/session/turns";
import { Writer } from "../../src/client/session/writer";
import { randomFrom } from "../support/documents";
import { FakeHost, ID } from "../support/fake-host";
import { settle, Tab } from "../support/tab";

const ANN = "ann@a.example";
const BOB = "bob@b.example";
const CAROL = "carol@c.example";
const DAN = "dan@d.example";

let host: FakeHost;
let ann: Tab;
let bob: Tab;

beforeEach(async () => {
  vi.useFakeTimers();
  host = new FakeHost("Start", [ANN, BOB, CAROL]);
  [ann, bob] = [new Tab(host, ANN), new Tab(host, BOB)];
  await settle(ann, bob);
});

afterEach(() => {
  vi.clearAllTimers();
  vi.useRealTimers();
});

async function removeCarolUnseen(): Promise<void> {
  bob.mayBeRefused = true;
  ann.conversation.edit((edits) => edits.removeParticipant(CAROL));
  await settle(ann);
}

function changesOfPeople(): [string, Role | undefined][] {
  return host.changes
    .flatMap(({ ops }) => ops)
    .flatMap((op) => ("address" in op ? [[op.address, "role" in op ? op.role : undefined]] : []));
}

test("a role change that crosses a removal does not add that person again, but an invitation does", async () => {
  await removeCarolUnseen();
  bob.conversation.edit((edits) => edits.setParticipant(CAROL, "reader"));
  await settle(ann, bob);
  expect(host.document.participants.has(CAROL)).toBe(false);
  expect(bob.conversation.refusal?.undone).toMatchObject([{ address: CAROL }]);
  bob.conversation.edit((edits) => edits.setParticipant(CAROL, "reader"));
  await settle(ann, bob);
  expect(host.document.participants.get(CAROL)).toBe("reader");
});

test("the refusal of `changeRole` takes no typing with it", async () => {
  await removeCarolUnseen();
  bob.type(" one");
  bob.conversation.changeRole(CAROL, "reader");
  bob.type(" two");
  await settle(ann, bob);
  expect([host.document.participants.has(CAROL), host.text]).toEqual([false, "Start one two"]);
  expect(bob.conversation.saveState).toBe("refused");
});

test("the refusal of `invite` takes no typing and no other invitation with it", async () => {
  bob.mayBeRefused = true;
  bob.conversation.invite("typo@host.example", "editor");
  host.refused.add(bob.stored[0]?.writer ?? 0);
  bob.conversation.invite(DAN, "reader");
  bob.type(" one");
  expect(bob.conversation.waitingRoles.get(DAN)).toBe("reader");
  await settle(ann, bob);
  expect([changesOfPeople(), host.text]).toEqual([[[DAN, "reader"]], "Start one"]);
  expect(bob.conversation.refusal?.undone).toMatchObject([{ address: "typo@host.example" }]);
});

test("what is typed after taking an invitation back is saved after the removal", async () => {
  bob.conversation.invite(DAN, "editor");
  bob.conversation.changeRole(DAN, "reader");
  bob.conversation.edit((edits) => edits.removeParticipant(DAN));
  bob.type(" secret");
  expect(bob.conversation.waitingRoles.size).toBe(0);
  await settle(ann, bob);
  expect(changesOfPeople().map(([, role]) => role)).toEqual(["editor", "reader", undefined]);
  expect(host.changes.at(-1)?.ops).toMatchObject([{ kind: "edit" }]);
});

test("a stored role change waits in the next client, whose own change and typing follow it", async () => {
  bob.cut();
  bob.type(" one");
  bob.conversation.changeRole(CAROL, "reader");
  const next = new Tab(host, BOB);
  await settle(next);
  next.adopt(bob.close());
  expect([...next.conversation.waitingRoles]).toEqual([[CAROL, "reader"]]);
  next.conversation.changeRole(CAROL, "owner");
  next.type(" two");
  await settle(next);
  expect([host.document.participants.get(CAROL), host.text]).toEqual(["owner", "Start one two"]);
  const typing = host.changes.filter(({ ops }) => ops[0]?.kind === "edit");
  expect(new Set(typing.map(({ writer }) => writer)).size).toBe(1);
  expect(next.conversation.waitingRoles.size).toBe(0);
});

test("after a reconnect, a role change is sent ahead of the removal that followed it", async () => {
  bob.cut();
  bob.type(" one");
  bob.conversation.changeRole(CAROL, "reader");
  bob.conversation.edit((edits) => edits.removeParticipant(CAROL));
  await settle(bob);
  expect([host.document.participants.has(CAROL), bob.conversation.saveState]).toEqual([
    false,
    "saved",
  ]);
});

test("an invitation is not sent until an earlier role change has its answer", async () => {
  bob.conversation.changeRole(CAROL, "owner");
  bob.conversation.edit((edits) => {
    edits.removeParticipant(CAROL);
    edits.setParticipant(CAROL, "reader");
  });
  await vi.advanceTimersByTimeAsync(0);
  expect([bob.link.deltas.length, bob.conversation.waitingRoles.size]).toEqual([1, 0]);
  await settle(bob);
  expect(host.document.participants.get(CAROL)).toBe("reader");
});

test("changes of other people do not wait for a role change, and typing only until they are held", async () => {
  bob.conversation.changeRole(CAROL, "owner");
  bob.conversation.changeRole(ANN, "reader");
  bob.conversation.edit((edits) => edits.setParticipant("dave@d.example", "reader"));
  bob.type("!");
  await vi.advanceTimersByTimeAsync(0);
  expect(bob.link.deltas).toHaveLength(3);
  await holdAll(bob);
  expect(bob.link.deltas).toHaveLength(4);
});

/** Opens the socket, and lets the host read nothing. */
async function connect({ link }: Tab): Promise<void> {
  link.upload();
  await vi.advanceTimersByTimeAsync(0);
}

async function holdLast({ link }: Tab): Promise<void> {
  const { writer, number } = link.deltas.at(-1) ?? expect.unreachable();
  link.tell({ case: "held", value: { conversation: ID, writer, number } });
  await vi.advanceTimersByTimeAsync(0);
}

async function holdAll({ link }: Tab): Promise<void> {
  for (const { writer, number } of link.deltas)
    link.tell({ case: "held", value: { conversation: ID, writer, number } });
  await vi.advanceTimersByTimeAsync(0);
}

const kindsSent = ({ link }: Tab) => link.deltas.map(({ ops }) => ops.at(-1)?.kind.case);

test.each(["this", "the next"])(
  "a step down waits in %s client until the typing before it is held",
  async (client) => {
    bob.cut();
    bob.type(" one");
    bob.type(" two");
    bob.conversation.changeRole(BOB, "reader");
    const tab = client === "this" ? bob : new Tab(host, BOB);
    if (tab !== bob) tab.adopt(bob.close());
    await vi.advanceTimersByTimeAsync(0);
    await connect(tab);
    expect(kindsSent(tab)).toEqual(["edit", "edit"]);
    await holdLast(tab);
    expect(kindsSent(tab).slice(2)).toEqual(["setParticipant"]);
  },
);

function deleteStart({ conversation }: Tab, then?: () => void): void {
  conversation.edit((edits) => {
    const message = edits.document.messages[0] ?? expect.unreachable();
    edits.delete(message, message.items.slice(0, 5));
    then?.();
  });
}

test.each(["this client", "the next client", "the same edit", "a stored one"])(
  "an invitation waits for the deletion before it, and typing for the invitation, in %s",
  async (where) => {
    const { conversation, client } = bob;
    const invite = () => conversation.invite(DAN, "reader");
    bob.cut();
    deleteStart(bob, where === "the same edit" ? invite : undefined);
    if (where === "a stored one") client.resend(conversation.prepareInvitation([DAN], "reader"));
    else if (where !== "the same edit") invite();
    bob.type("Welcome");
    const tab = where === "the next client" ? new Tab(host, BOB) : bob;
    if (tab !== bob) tab.adopt(bob.close());
    await vi.advanceTimersByTimeAsync(0);
    await connect(tab);
    expect(kindsSent(tab)).toEqual(["edit"]);
    await holdLast(tab);
    expect(kindsSent(tab)).toEqual(["edit", "setParticipant"]);
    const [deletion, invitation] = tab.link.deltas;
    expect(invitation?.ops[0]?.kind.value).toMatchObject({ key: `after.${deletion?.writer}.1` });
    await holdLast(tab);
    expect(kindsSent(tab)).toEqual(["edit", "setParticipant", "edit"]);
  },
);

test("a group's invitation waits for the ban before it", async () => {
  bob.conversation.edit((edits) => edits.setAttribute(`!ban.${DAN}`, "1"));
  bob.conversation.invite("_all@d.example", "reader");
  await vi.advanceTimersByTimeAsync(0);
  expect(kindsSent(bob)).toEqual(["setAttribute"]);
});

test("a removal leaves once the change of that person before it is held", async () => {
  bob.conversation.changeRole(CAROL, "reader");
  bob.conversation.edit((edits) => edits.removeParticipant(CAROL));
  bob.type(" secret");
  await vi.advanceTimersByTimeAsync(0);
  await holdLast(bob);
  expect(kindsSent(bob)).toEqual(["setParticipant", "removeParticipant", "edit"]);
});

test("a removal does not join the gathering delta that a change of one's own role waits for", async () => {
  host.gatherMs = 500;
  bob.type(" one");
  await settle(bob);
  bob.type(" two");
  bob.conversation.changeRole(BOB, "owner");
  bob.conversation.edit((edits) => edits.removeParticipant(CAROL));
  await runAlone(bob);
  expect(host.changes.map(({ ops }) => ops.at(-1)?.kind)).toEqual([
    "edit",
    "edit",
    "setParticipant",
    "removeParticipant",
  ]);
});

test("a removal goes on once the role change before it is refused", async () => {
  await removeCarolUnseen();
  bob.conversation.changeRole(CAROL, "reader");
  bob.conversation.edit((edits) => edits.removeParticipant(CAROL));
  bob.type("!");
  await settle(bob);
  expect(host.text).toBe("Start!");
});

test("role changes that were stored without turns, and apart, are sent in order", async () => {
  const writer = new Writer(ID, BOB);
  const { head } = bob.conversation;
  const [first, second] = (["owner", "reader"] as const).map((role) =>
    roleChange(writer, CAROL, role, head),
  );
  const departure = new Writer(ID, BOB).write(
    [{ op: { kind: "removeParticipant", address: BOB } }],
    head,
  );
  const left = [departure, second ?? [], first ?? []];
  const next: Tab = new Tab(host, BOB, {
    nextTurn: () => Date.now(),
    unanswered: () => Promise.resolve([...left.flat(), ...next.stored]),
  });
  for (let parcel = left.shift(); parcel; parcel = left.shift()) {
    next.adopt(parcel);
    await vi.advanceTimersByTimeAsync(0);
  }
  await settle(next);
  await vi.advanceTimersByTimeAsync(1000);
  await settle(next);
  expect(changesOfPeople()).toEqual([
    [CAROL, "owner"],
    [CAROL, "reader"],
    [BOB, undefined],
  ]);
});

/** Two tabs with one store. Nothing moves on the first one's socket unless a test says so. */
async function twoTabs(): Promise<[Tab, Tab]> {
  let turn = 1;
  const isChange = (it: Submission) => effectOf(it).isChange;
  const shared = {
    nextTurn: () => ++turn,
    othersLastChange: () => tabs[0].stored.findLast(isChange)?.turn ?? 0,
    unanswered: () => Promise.resolve(tabs.flatMap((it) => it.stored)),
  };
  const tabs: [Tab, Tab] = [new Tab(host, BOB, shared), new Tab(host, BOB, shared)];
  await settle(...tabs);
  return tabs;
}

async function runAlone(tab: Tab): Promise<void> {
  for (let i = 0; i < 30; i++) {
    await vi.advanceTimersByTimeAsync(500);
    await settle(tab);
  }
}

test.each(["saved", "unsent", "refused"])(
  "a stopped tab's %s role change holds nothing up, and stays its own",
  async (fate) => {
    const [stopped, next] = await twoTabs();
    if (fate === "refused") await removeCarolUnseen();
    stopped.mayBeRefused = fate === "refused";
    stopped.conversation.changeRole(CAROL, "reader");
    await vi.advanceTimersByTimeAsync(0);
    if (fate === "saved") while (stopped.link.upload());
    next.conversation.edit((edits) => edits.removeParticipant(CAROL));
    next.type("!");
    await runAlone(next);
    expect([host.text, host.document.lists(CAROL)]).toEqual(["Start!", false]);
    expect([next.conversation.saveState, next.stored]).toEqual(["saved", []]);
    const { version } = host;
    await settle(stopped);
    expect([host.version, stopped.stored]).toEqual([version, []]);
    expect(stopped.conversation.saveState).toBe(fate === "refused" ? "refused" : "saved");
  },
);

test("typing follows another tab's unsent removal, and waits only until that is held", async () => {
  const [stopped, next] = await twoTabs();
  stopped.conversation.edit((edits) => edits.removeParticipant(CAROL));
  next.type(" secret");
  await vi.advanceTimersByTimeAsync(0);
  expect(kindsSent(next)).toEqual(["removeParticipant"]);
  await holdLast(next);
  expect(kindsSent(next)).toEqual(["removeParticipant", "edit"]);
  next.type("!");
  expect(next.conversation.awaitsTurn).toBe(false);
});

test("a stopped tab's changes are repeated in turn, with the typing before them, across a lost socket", async () => {
  const [stopped, next] = await twoTabs();
  stopped.conversation.changeRole(CAROL, "owner");
  stopped.type("?");
  stopped.conversation.edit((edits) => edits.removeParticipant(CAROL));
  next.conversation.edit((edits) => edits.removeParticipant(BOB));
  await vi.advanceTimersByTimeAsync(10_000);
  expect(next.link.deltas).toHaveLength(1);
  next.cut();
  await runAlone(next);
  expect(host.text).toBe("Start?");
  expect(changesOfPeople()).toEqual([
    [CAROL, "owner"],
    [CAROL, undefined],
    [BOB, undefined],
  ]);
});

test.each(Array.from({ length: 300 }, (_, seed) => seed))(
  "changes of participants take effect in order, across tabs and reloads (seed %i)",
  async (seed) => {
    const random = randomFrom(Math.imul(seed + 1, 0x9e3779b1));
    const pick = <Choice>(choices: readonly Choice[]) => choices[random(choices.length)] as Choice;
    host.gatherMs = pick([0, 0, 50]);
    /** What closed tabs left, by writer. */
    const left: Submission[][] = [];
    const tabs: Tab[] = [];
    let turn = 1;
    const shared = {
      nextTurn: () => ++turn,
      unanswered: () => Promise.resolve([...left.flat(), ...tabs.flatMap((it) => it.stored)]),
    };
    const open = async () => {
      const tab = new Tab(host, BOB, shared);
      await settle(tab);
      tabs.push(tab);
    };
    const roles = new Map(host.document.participants);
    const made: [string, Role | undefined][] = [];
    const change = ({ conversation }: Tab, address: string, role: Role | undefined) => {
      const isListed = conversation.document?.lists(address);
      // A tab that has not seen a removal would be refused.
      if (!conversation.canEdit || (role && isListed && !roles.has(address))) return;
      if (!role) conversation.edit((edits) => edits.removeParticipant(address));
      else if (isListed) conversation.changeRole(address, role);
      else conversation.edit((edits) => edits.setParticipant(address, role));
      made.push([address, role]);
      if (role) roles.set(address, role);
      else roles.delete(address);
    };
    const adopt = (tab: Tab) => {
      for (const parcel of left.splice(random(left.length), 1)) tab.adopt(parcel);
    };
    const changeSomeone = (tab: Tab) =>
      change(tab, pick([ANN, CAROL]), pick([undefined, "reader", "editor", "owner"] as const));
    const upload = ({ link }: Tab) => {
      link.favour(pick);
      link.upload();
    };
    const steps: ((tab: Tab) => unknown)[] = [
      changeSomeone,
      changeSomeone,
      upload,
      upload,
      adopt,
      (tab) => tab.conversation.canEdit && tab.type("x"),
      ({ link }) => [link.serve(), link.download()],
      () => vi.advanceTimersByTimeAsync(pick([0, 30, 600])),
      (tab) => random(3) === 0 && tab.cut(),
      async (tab) => {
        if (random(3) > 0) return;
        tabs.splice(tabs.indexOf(tab), 1);
        const stored = tab.close();
        for (const id of new Set(stored.map(({ writer }) => writer)))
          left.push(stored.filter(({ writer }) => writer === id));
        await open();
      },
    ];
    await open();
    await open();
    for (let i = 0; i < 80; i++) await pick(steps)(pick(tabs));
    change(pick(tabs), BOB, undefined);
    for (let i = 0; i < 200 && (await shared.unanswered()).length > 0; i++) {
      adopt(pick(tabs));
      await settle(pick(tabs));
      await vi.advanceTimersByTimeAsync(600);
    }

    expect(await shared.unanswered()).toEqual([]);
    for (const person of [ANN, CAROL]) {
      const bears = ([address]: [string, unknown]) => address === person || address === BOB;
      expect(changesOfPeople().filter(bears)).toEqual(made.filter(bears));
    }
  },
);

test("a role change goes behind the unsaved invitation of that person", () => {
  bob.conversation.edit((edits) => edits.setParticipant("dave@d.example", "editor"));
  bob.conversation.changeRole("dave@d.example", "reader");
  expect(bob.stored.map(({ number }) => number)).toEqual([1, 2]);
});

test("a role change and its mark are never split between deltas", () => {
  const addresses = Array.from({ length: 20_000 }, (_, i) => `u${i}@a.example`);
  bob.conversation.edit((edits) => {
    for (const role of ["editor", "reader"] as const)
      for (const address of addresses) edits.setParticipant(address, role);
  });
  const lastOps = bob.stored.map(({ bytes }) => fromBinary(DeltaSchema, bytes).ops.at(-1));
  expect(new Set(lastOps.map((op) => op?.kind.case))).toEqual(new Set(["setParticipant"]));
});
