import { ACTIONS, type Format, FORMATS } from "../editor/formats";
import { keyLabel } from "../ui/controls";
import { Dialog, openDialog } from "../ui/dialog";
import { NewConversationDialog } from "./new-conversation-dialog";

/** These work while no text field has the focus. */
const PAGE_KEYS = [
  { key: "c", label: "New conversation", run: () => openDialog(<NewConversationDialog />) },
  { key: "/", label: "Search", run: () => document.querySelector<HTMLElement>("#search")?.focus() },
  {
    key: "n",
    label: "Next new message",
    run: () => document.querySelector<HTMLElement>(".news")?.click(),
  },
  { key: "?", label: "Keyboard shortcuts", run: () => openDialog(<ShortcutsDialog />) },
];

const TYPING_PAUSE_MS = 2000;

let typing: { readonly editor: Element; readonly timeMs: number } | undefined;

/** Typing that runs on in a message that has just become read-only is not a shortcut either. */
function isTyping(target: Element): boolean {
  const runsOn =
    typing &&
    (target === typing.editor || target === document.body) &&
    performance.now() - typing.timeMs < TYPING_PAUSE_MS;
  const editor = runsOn ? typing?.editor : target.closest("[contenteditable=true]");
  typing = editor ? { editor, timeMs: performance.now() } : undefined;
  return typing !== undefined;
}

export function handlePageKey(event: KeyboardEvent): void {
  const { target, key, ctrlKey, metaKey, altKey } = event;
  const inField =
    target instanceof Element && (isTyping(target) || target.closest("input, select, dialog"));
  const shortcut = PAGE_KEYS.find((it) => it.key === key);
  if (!shortcut || inField || ctrlKey || metaKey || altKey) return;
  event.preventDefault();
  shortcut.run();
}

export function ShortcutsDialog() {
  return (
    <Dialog title="Keyboard shortcuts">
      <div class="shortcuts">
        <Table title="Formatting" rows={Object.values(FORMATS)} />
        <div>
          <Table title="In a message" rows={Object.values(ACTIONS)} />
          <Table
            title="When not editing"
            rows={[{ key: "Enter", label: "Write a message" }, ...PAGE_KEYS]}
          />
        </div>
      </div>
    </Dialog>
  );
}

function Table({
  title,
  rows,
}: {
  title: string;
  rows: readonly Pick<Format, "label" | "key" | "markdown">[];
}) {
  return (
    <table>
      <caption>{title}</caption>
      <tbody>
        {rows.map(({ label, key, markdown }) => (
          <tr key={key}>
            <th scope="row">
              {label} {markdown && <code>{markdown}</code>}
            </th>
            <td>
              <kbd>{keyLabel(key)}</kbd>
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
