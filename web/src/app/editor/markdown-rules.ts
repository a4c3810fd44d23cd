// Markdown-style typing. Backspace straight after a rule takes it back.
import { InputRule, inputRules } from "prosemirror-inputrules";
import type { Command, EditorState, Transaction } from "prosemirror-state";
import { setLine } from "./commands";
import { addressIn, linkFromInput } from "./links";
import { type LineAttrs, lineAttrs, PLAIN_LINE, schema, type TextStyle } from "./schema";

type Handler = (
  state: EditorState,
  match: RegExpMatchArray,
  start: number,
  end: number,
) => ReturnType<typeof setLine> | null;

/** Code is typed as it stands. */
function rule(pattern: RegExp, handler: Handler): InputRule {
  return new InputRule(pattern, (state, match, start, end) => {
    const $start = state.doc.resolve(start);
    const inCode =
      lineAttrs($start.parent).line === "code" ||
      schema.marks.code.isInSet(state.selection.$from.marks());
    return inCode ? null : handler(state, match, start, end);
  });
}

function lineRule(pattern: RegExp, attrs: Partial<LineAttrs>): InputRule {
  return rule(pattern, (state, _match, start, end) => {
    const $start = state.doc.resolve(start);
    return $start.parentOffset > 0
      ? null
      : setLine(state.tr.delete(start, end), $start.before(), attrs);
  });
}

/** The pattern's groups are the opening delimiter and the text. Only delimiters are deleted. */
function styleRule(pattern: RegExp, style: TextStyle): InputRule {
  return rule(pattern, (state, [, opening = "", text = ""], start, end) => {
    const from = start + opening.length;
    const to = from + text.length;
    const before = state.doc
      .resolve(start)
      .parent.textBetween(0, state.doc.resolve(start).parentOffset);
    const inBackticks = style !== "code" && before.split("`").length % 2 === 0;
    const inAddress = /:\/\/\S*$/.test(before.slice(before.lastIndexOf(" ") + 1));
    if (to > end || inBackticks || inAddress) return null;
    const type = schema.marks[style];
    const tr = state.tr.addMark(from, to, type.create()).delete(to, end).delete(start, from);
    return tr.removeStoredMark(type);
  });
}

const namedLink = rule(
  /\[([^[\]]+)\]\((\S+)\)$/,
  (state, [, text = "", target = ""], start, end) => {
    const href = linkFromInput(target);
    const to = start + 1 + text.length;
    const isUnfinished = target.split("(").length > target.split(")").length;
    if (!href || to > end || isUnfinished) return null;
    const tr = state.tr.addMark(start + 1, to, schema.marks.link.create({ href }));
    return tr.delete(to, end).delete(start, start + 1);
  },
);

/** The word is read from the line, because a rule sees only the last 500 characters. */
const bareLink = rule(/(?<=\S) $/, (state, _match, start, end) => {
  const { parent, parentOffset } = state.doc.resolve(start);
  const word = parent.textBetween(0, parentOffset, null, " ").split(/\s/).at(-1) ?? "";
  const address = addressIn(word);
  if (!address) return null;
  const from = start - word.length + address.start;
  const to = from + address.href.length;
  if (state.doc.rangeHasMark(from, to, schema.marks.link)) return null;
  const link = schema.marks.link.create({ href: address.href });
  return state.tr.insertText(" ", start, end).addMark(from, to, link);
});

const FENCE = "```";

/** A word after a fence may name a language. A space, or another fence, shows that it is code. */
const codeAfterFence = rule(/^```([^`\s]+)( |```)$/, (state, [, code = "", last], start, end) => {
  const $start = state.doc.resolve(start);
  const codeEnd = start + FENCE.length + code.length;
  if ($start.parentOffset > 0 || codeEnd > end) return null;
  const tr = state.tr.insertText(last === " " ? last : "", codeEnd, end);
  return setLine(tr.delete(start, start + FENCE.length), $start.before(), { line: "code" });
});

const closingFence = new InputRule(/^```$/, (state, _match, start, end) => {
  const $start = state.doc.resolve(start);
  const isAlone = $start.parentOffset === 0 && end === $start.end();
  if (!isAlone || lineAttrs($start.parent).line !== "code") return null;
  return setLine(state.tr.delete(start, end), $start.before(), PLAIN_LINE).setMeta(FENCE, true);
});

/** Enter after a fence ends the fence, and adds no line. */
export const endFence: Command = (state, dispatch) => {
  const { empty, $from } = state.selection;
  const lastRule = markdownRules.getState(state) as { transform: Transaction } | null | undefined;
  if (lastRule?.transform.getMeta(FENCE)) {
    dispatch?.(state.tr.setSelection(state.selection));
    return true;
  }
  const opens =
    empty && $from.pos === $from.end() && /^```[\w+#.-]*$/.test($from.parent.textContent);
  if (!opens || lineAttrs($from.parent).line === "code") return false;
  const tr = state.tr.delete($from.start(), $from.pos);
  dispatch?.(setLine(tr, $from.before(), { line: "code", checked: false, start: null }));
  return true;
};

export const markdownRules = inputRules({
  rules: [
    lineRule(/^# $/, { line: "h1" }),
    lineRule(/^## $/, { line: "h2" }),
    lineRule(/^### $/, { line: "h3" }),
    lineRule(/^[-*] $/, { line: "bullet" }),
    lineRule(/^1[.)] $/, { line: "number" }),
    lineRule(/^\[ ?\] $/, { line: "check", checked: false }),
    lineRule(/^\[x\] $/, { line: "check", checked: true }),
    lineRule(/^> $/, { line: "quote" }),
    lineRule(/^``` $/, { line: "code" }),
    codeAfterFence,
    closingFence,
    styleRule(/(?<![\w*])(\*\*)([^*\s](?:[^*]*[^*\s])?)\*\*$/, "bold"),
    styleRule(/(?<![\w*])(\*)([^*\s](?:[^*]*[^*\s])?)\*$/, "italic"),
    styleRule(/(?<=^|[\s(])(_)([^_\s](?:[^_]*[^_\s])?)_$/, "italic"),
    styleRule(/(?<!~)(~~)([^~\s](?:[^~]*[^~\s])?)~~$/, "strike"),
    styleRule(/(?<!`)(`)([^`]+)`$/, "code"),
    namedLink,
    bareLink,
  ],
});
