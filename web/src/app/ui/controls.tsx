import { type LucideIcon, Users } from "lucide-preact";
import type { ButtonHTMLAttributes } from "preact";
import { nameOf } from "../account/names";
import { describeGroup, hueOf } from "./names";

const IS_APPLE = /Mac|iPhone|iPad/.test(navigator.userAgent);
const KEY_NAMES: Readonly<Record<string, string>> = {
  ArrowUp: "↑",
  ArrowDown: "↓",
  Escape: "Esc",
  ...(IS_APPLE ? { Mod: "⌘", Alt: "⌥", Shift: "⇧" } : { Mod: "Ctrl" }),
};

/** A shortcut in ProseMirror's notation, as this device's keyboard spells it. */
export function keyLabel(key: string): string {
  const names = key.split("-").map((name) => KEY_NAMES[name] ?? name);
  return names
    .map((name) => (name.length === 1 ? name.toUpperCase() : name))
    .join(IS_APPLE ? "" : "+");
}

interface IconButtonProps extends ButtonHTMLAttributes {
  readonly icon: LucideIcon;
  readonly label: string;
  readonly shortcut?: string;
}

export function IconButton({ icon: Icon, label, shortcut, ...rest }: IconButtonProps) {
  const title = shortcut ? `${label} (${keyLabel(shortcut)})` : label;
  return (
    <button type="button" class="icon-button" aria-label={label} title={title} {...rest}>
      <Icon />
    </button>
  );
}

export function Avatar({ address, here }: { address: string; here?: boolean }) {
  const name = nameOf(address);
  return (
    <span
      class={here ? "avatar here" : "avatar"}
      style={{ "--hue": hueOf(address) }}
      title={name ? `${name} (${address})` : address}
      aria-hidden="true"
    >
      {describeGroup(address) ? <Users /> : [...(name ?? address)][0]}
    </span>
  );
}

/** Always with the domain: anyone can be `alice` on a server of their own. */
export function Address({
  address,
  name = nameOf(address) ?? describeGroup(address),
}: {
  address: string;
  name?: string;
}) {
  if (name)
    return (
      <span class="address named">
        <b dir="auto">{name}</b> <span>{address}</span>
      </span>
    );
  const at = address.indexOf("@");
  return (
    <span class="address">
      <b>{address.slice(0, at)}</b>
      {address.slice(at)}
    </span>
  );
}

/** Moves the focus among a menu's or a toolbar's buttons, or a list's links. */
export function moveFocus(
  event: KeyboardEvent,
  back: string,
  forward: string,
  among = "button:enabled, a, input",
): void {
  const { currentTarget, key } = event;
  if ((key !== back && key !== forward) || !(currentTarget instanceof HTMLElement)) return;
  const items = [...currentTarget.querySelectorAll<HTMLElement>(among)];
  const index = items.findIndex((item) => item === document.activeElement);
  items.at((index + (key === forward ? 1 : -1)) % items.length)?.focus();
  event.preventDefault();
}

/** For a button whose place another takes: the second click of a double click does nothing. */
export function onFirstClick(act: () => void): (event: MouseEvent) => void {
  return ({ detail }) => {
    if (detail <= 1) act();
  };
}
