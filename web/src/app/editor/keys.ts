import { chainCommands, deleteSelection, selectAll } from "prosemirror-commands";
import { keydownHandler, keymap } from "prosemirror-keymap";
import { type Command, Plugin, TextSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import {
  indentListBy,
  joinWithNext,
  joinWithPrevious,
  leaveInlineCode,
  splitLine,
  toggleChecked,
} from "./commands";
import { type Action, ACTIONS, FORMATS } from "./formats";
import { endFence, linkLastWord } from "./markdown-rules";

const linkThenSplit: Command = (state, dispatch, view) => {
  const link = state.selection.empty && linkLastWord(state, state.selection.from);
  if (link && view) dispatch?.(link);
  return splitLine(view?.state ?? state, dispatch);
};

const enter = chainCommands(endFence, linkThenSplit);
const backspace = chainCommands(deleteSelection, joinWithPrevious);
const forwardDelete = chainCommands(deleteSelection, joinWithNext);

/** ProseMirror hears late of the browser's own moves, and the next key may come sooner. */
const toStart: Command = ({ tr }, dispatch) => {
  dispatch?.(tr.setSelection(TextSelection.atStart(tr.doc)).scrollIntoView());
  return true;
};
const homeInTopRow: Command = (state, dispatch, view) =>
  state.selection.$head.index(0) === 0 &&
  view?.endOfTextblock("up") === true &&
  toStart(state, dispatch);

/** Chromium stops before a segment of a long line that is not laid out. */
function toEnd(selects: boolean): Command {
  return ({ tr, doc, selection }, dispatch) => {
    const end = TextSelection.atEnd(doc);
    tr.setSelection(selects ? TextSelection.between(selection.$anchor, end.$head) : end);
    dispatch?.(tr.scrollIntoView());
    return true;
  };
}

/** Firefox may move the caret into a picture's button, and the focus with it. No key types there. */
export function keepCaretOutOfFile(view: EditorView, { target, relatedTarget }: FocusEvent): void {
  const file = target instanceof Element ? target.closest(".file") : null;
  const shown = getSelection();
  if (!view.editable || relatedTarget !== view.dom || !shown || !file?.contains(shown.focusNode))
    return;
  const { tr, doc, selection } = view.state;
  const head = view.posAtDOM(file, 0, -1) + (shown.focusOffset > 0 ? 1 : 0);
  view.dispatch(
    tr.setSelection(TextSelection.create(doc, shown.isCollapsed ? head : selection.anchor, head)),
  );
  view.focus();
}

export const editingKeys = keymap({
  ...Object.fromEntries(Object.values(FORMATS).map(({ key, command }) => [key, command])),
  [ACTIONS.tick.key]: toggleChecked,
  Enter: enter,
  "Shift-Enter": enter,
  Backspace: backspace,
  "Shift-Backspace": backspace,
  "Mod-Backspace": backspace,
  "Alt-Backspace": backspace,
  Delete: forwardDelete,
  "Mod-Delete": forwardDelete,
  Tab: indentListBy(1),
  "Shift-Tab": indentListBy(-1),
  ArrowRight: leaveInlineCode,
  Home: homeInTopRow,
  "Ctrl-Home": toStart,
  "Ctrl-End": toEnd(false),
  "Shift-Ctrl-End": toEnd(true),
  "Cmd-ArrowDown": toEnd(false),
  "Shift-Cmd-ArrowDown": toEnd(true),
  "Mod-a": selectAll,
});

export function actionKeys(perform: (action: Action) => void): Plugin {
  const command =
    (action: Action): Command =>
    () => {
      perform(action);
      return true;
    };
  const actions = Object.keys(ACTIONS) as Action[];
  const handleKeyDown = keydownHandler({
    ...Object.fromEntries(actions.map((action) => [ACTIONS[action].key, command(action)])),
    "Mod-y": command("redo"),
  });
  // ProseMirror ignores keys in a read-only view, but readers move between messages too.
  const keydown = (view: EditorView, event: KeyboardEvent) => {
    if (!view.editable && handleKeyDown(view, event)) event.preventDefault();
  };
  return new Plugin({ props: { handleKeyDown, handleDOMEvents: { keydown } } });
}
