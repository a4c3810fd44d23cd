import { Ellipsis, type LucideIcon } from "lucide-preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { IconButton, moveFocus } from "./controls";

const MARGIN_PX = 8;

let menus = 0;

export interface MenuItem {
  readonly label: string;
  readonly icon: LucideIcon;
  readonly danger?: boolean;
  readonly run: () => void;
}

/** `false` stands for an item that does not apply. */
export function Menu({ label, items }: { label: string; items: () => (MenuItem | false)[] }) {
  // Each message row is a Preact root of its own, and useId is unique only within one.
  const [id] = useState(() => `menu-${++menus}`);
  const ref = useRef<HTMLDivElement>(null);
  const [open, setOpen] = useState(false);

  useLayoutEffect(() => {
    const menu = ref.current;
    // Every row has a closed menu, and measuring it would lay the page out once for each.
    if (!open || !menu?.previousElementSibling) return;
    const button = menu.previousElementSibling.getBoundingClientRect();
    const fitsBelow = button.bottom + menu.offsetHeight + MARGIN_PX < innerHeight;
    menu.style.top = `${fitsBelow ? button.bottom + 4 : button.top - menu.offsetHeight - 4}px`;
    menu.style.left = `${Math.max(MARGIN_PX, button.right - menu.offsetWidth)}px`;
    menu.querySelector("button")?.focus();
  }, [open]);

  const choose = (item: MenuItem) => {
    ref.current?.hidePopover();
    item.run();
  };
  return (
    <>
      <IconButton icon={Ellipsis} label={label} aria-haspopup="menu" popovertarget={id} />
      <div
        ref={ref}
        id={id}
        class="menu"
        popover="auto"
        role="menu"
        aria-label={label}
        onToggle={(event) => setOpen(event.newState === "open")}
        onKeyDown={(event) => {
          if (event.key === "Tab") ref.current?.hidePopover();
          moveFocus(event, "ArrowUp", "ArrowDown");
        }}
      >
        {(open ? items() : []).map(
          (item) =>
            item && (
              <button
                key={item.label}
                role="menuitem"
                class={item.danger ? "danger" : ""}
                onClick={() => choose(item)}
              >
                <item.icon />
                {item.label}
              </button>
            ),
        )}
      </div>
    </>
  );
}
