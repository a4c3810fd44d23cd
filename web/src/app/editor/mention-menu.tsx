import { Users } from "lucide-preact";
import { render } from "preact";
import type { EditorView } from "prosemirror-view";
import { EVERYONE } from "../../client";
import { Address, Avatar } from "../ui/controls";

const ID = "mention-menu";
const MARGIN_PX = 8;

/** The list of people beside an @. The focus stays in the editor. */
export class MentionMenu {
  private element: HTMLElement | undefined;

  constructor(
    private readonly view: EditorView,
    private readonly pick: (whom: string) => void,
  ) {}

  show(people: readonly string[], chosen: number, position: number): void {
    const menu = (this.element ??= this.open());
    render(
      people.map((whom, i) => (
        <div
          key={whom}
          id={`${ID}-${i}`}
          role="option"
          aria-selected={i === chosen}
          onClick={() => this.pick(whom)}
        >
          {whom === EVERYONE ? <Users /> : <Avatar address={whom} />}
          {whom === EVERYONE ? <b>everyone</b> : <Address address={whom} />}
        </div>
      )),
      menu,
    );
    this.view.dom.setAttribute("aria-controls", ID);
    if (chosen < 0) this.view.dom.removeAttribute("aria-activedescendant");
    else this.view.dom.setAttribute("aria-activedescendant", `${ID}-${chosen}`);
    const { left, top, bottom } = this.view.coordsAtPos(position);
    // A phone's keyboard may cover the window's lower part.
    const floor = visualViewport ? visualViewport.offsetTop + visualViewport.height : innerHeight;
    const fitsBelow = bottom + menu.offsetHeight + MARGIN_PX < floor;
    menu.style.top = `${fitsBelow ? bottom + 4 : Math.max(0, top - menu.offsetHeight - 4)}px`;
    menu.style.left = `${Math.min(left, innerWidth - menu.offsetWidth - MARGIN_PX)}px`;
  }

  hide(): void {
    if (!this.element) return;
    render(null, this.element);
    this.element.remove();
    this.element = undefined;
    this.view.dom.removeAttribute("aria-controls");
    this.view.dom.removeAttribute("aria-activedescendant");
  }

  private open(): HTMLElement {
    const menu = Object.assign(document.createElement("div"), {
      id: ID,
      className: "menu mention-menu",
      popover: "manual",
      role: "listbox",
      ariaLabel: "People to mention",
    });
    menu.addEventListener("mousedown", (event) => event.preventDefault());
    (this.view.dom.closest("main") ?? document.body).append(menu);
    menu.showPopover();
    return menu;
  }
}
