import { Users } from "lucide-preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { type GroupName, type Named, userOf } from "../../client";
import { nameOf } from "../account/names";
import { useSession } from "../account/session";
import { Address, moveFocus } from "../ui/controls";
import { describeGroup } from "../ui/names";
import { GroupMembers } from "./group-members";
import { useAddableGroups } from "./groups";
import { unfinished, useCompletions } from "./suggestions";

const MAX_SUGGESTIONS = 10;
const MAX_UNASKED = 3;
const MAX_GROUPS = 2;
/** Fewer letters would offer everyone to whoever begins a name. */
const LEAST_FOR_GROUPS = 3;

interface Props {
  readonly label: string;
  /** The addresses to suggest first, likeliest first. */
  readonly known: readonly string[];
  /** Whether someone needs no invitation. With this, the server suggests more people, and groups. */
  readonly isIn?: (address: string) => boolean;
  readonly initial?: string;
  readonly required?: boolean;
  readonly autofocus?: boolean;
}

function hasWord(text: string, start: string): boolean {
  return (
    ` ${text.toLowerCase().replaceAll(/[._]/g, " ")}`.includes(` ${start}`) ||
    text.startsWith(start)
  );
}

/** A form's field "people": a list of addresses, with suggestions for the one being typed. */
export function PeopleField({ label, known, isIn, initial = "", required, autofocus }: Props) {
  const { api } = useSession();
  const input = useRef<HTMLInputElement>(null);
  const [text, setText] = useState(initial);
  const [chosen, setChosen] = useState<readonly (GroupName & { obstacle: string })[]>([]);
  // What the inbox learns meanwhile must not move a suggestion from under the pointer.
  const [order] = useState(known);
  useLayoutEffect(() => {
    input.current?.setSelectionRange(initial.length, initial.length);
    input.current?.form?.addEventListener("reset", () => {
      setText("");
      setChosen([]);
    });
  }, []);
  const obstacle = chosen.find((group) => group.obstacle)?.obstacle ?? "";
  useLayoutEffect(() => input.current?.setCustomValidity(obstacle), [obstacle]);

  const words = text.toLowerCase().split(/[\s,;<>]+/);
  const last = unfinished(text);
  const typing = last.trim().toLowerCase();
  const found = useCompletions(isIn && api, typing);
  const near = order
    .filter((address) => known.includes(address))
    .filter((address) => `${address} ${nameOf(address) ?? ""}`.toLowerCase().includes(typing))
    .slice(0, typing ? MAX_SUGGESTIONS : undefined)
    .map((address): Named => ({ address }));
  const published = useAddableGroups(isIn && typing.length >= LEAST_FOR_GROUPS ? api : undefined)
    .map(({ address, name }): Named => ({
      address,
      name: name ? `${name}, as one group` : describeGroup(address),
    }))
    .filter(
      ({ address, name = "" }) =>
        typing.length >= LEAST_FOR_GROUPS &&
        [userOf(address), name.replace(/ at \S+$/, "")].some((it) => hasWord(it, typing)),
    );
  const people = [
    ...new Map(
      [...near, ...(found?.people ?? []), ...published].map((it) => [it.address, it]),
    ).values(),
  ]
    .filter(({ address }) => !isIn?.(address) && !words.includes(address))
    .slice(0, typing ? MAX_SUGGESTIONS : MAX_UNASKED);
  const groups = (found?.groups ?? []).filter(({ id }) => !chosen.some((it) => it.id === id));

  const finish = (ending: string) => {
    setText(text.slice(0, text.length - last.length) + ending);
    input.current?.focus();
  };
  const chooseGroup = (group: GroupName) => {
    setChosen([...chosen, { ...group, obstacle: `Wait for the members of ${group.name}.` }]);
    finish("");
  };
  const groupButtons = groups.map((group) => (
    <button key={group.id} type="button" onClick={() => chooseGroup(group)}>
      <Users role="img" aria-label="Group" /> <b dir="auto">{group.name}</b>
    </button>
  ));
  const personButtons = people.map(({ address, name }, index) => (
    <button
      key={address}
      type="button"
      tabIndex={index < MAX_UNASKED ? 0 : -1}
      onClick={() => finish(`${address}, `)}
    >
      <Address address={address} name={name} />
    </button>
  ));
  const nearCount = people.filter(({ address }) =>
    near.some((it) => it.address === address),
  ).length;
  return (
    <div class="people-field" onKeyDown={(event) => moveFocus(event, "ArrowUp", "ArrowDown")}>
      <label>
        {label}
        <input
          ref={input}
          name="people"
          placeholder={isIn ? "Name, group or name@example.org" : "name@example.org"}
          autocapitalize="off"
          autocomplete="off"
          spellcheck={false}
          value={text}
          onInput={(event) => setText(event.currentTarget.value)}
          required={required && chosen.length === 0}
          autofocus={autofocus}
        />
      </label>
      <div
        class={text || order.length > 0 ? "suggestions in-use" : "suggestions"}
        role="group"
        aria-label="Suggestions"
      >
        {[
          ...personButtons.slice(0, nearCount),
          ...groupButtons.slice(0, MAX_GROUPS),
          ...personButtons.slice(nearCount),
          ...groupButtons.slice(MAX_GROUPS),
        ]}
        {people.length + groups.length === 0 && (
          <small>Put commas between several addresses.</small>
        )}
      </div>
      {chosen.map((group) => (
        <GroupMembers
          key={group.id}
          group={group}
          isIn={(address) => isIn?.(address) === true}
          onObstacle={(obstacle) =>
            setChosen((all) => all.map((it) => (it.id === group.id ? { ...it, obstacle } : it)))
          }
          onRemove={() => {
            setChosen(chosen.filter((it) => it !== group));
            input.current?.focus();
          }}
        />
      ))}
    </div>
  );
}
