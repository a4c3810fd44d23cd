// Markdown-style typing. Backspace straight after a rule takes it back.
import { InputRule, inputRules } from "prosemirror-inputrules";
import type { EditorState } from "prosemirror-state";
import { setLine } from "./commands";
import { isSafeLink, linkFromInput } from "./links";
import { type LineAttrs, lineAttrs, schema, type TextStyle } from "./schema";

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
    if (to > end || inBackticks) return null;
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
    if (!href || to > end) return null;
    const tr = state.tr.addMark(start + 1, to, schema.marks.link.create({ href }));
    return tr.delete(to, end).delete(start, start + 1);
  },
);

const bareLink = rule(
  /\b(https?:\/\/\S*[^\s.,;:!?)])[.,;:!?)]* $/,
  (state, [all, href = ""], start, end) => {
    if (!isSafeLink(href) || start + all.length !== end + 1) return null;
    const link = schema.marks.link.create({ href });
    return state.tr.insertText(" ", end).addMark(start, start + href.length, link);
  },
);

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
    lineRule(/^```$/, { line: "code" }),
    styleRule(/(?<![\w*])(\*\*)([^*\s](?:[^*]*[^*\s])?)\*\*$/, "bold"),
    styleRule(/(?<![\w*])(\*)([^*\s](?:[^*]*[^*\s])?)\*$/, "italic"),
    styleRule(/(?<=^|[\s(])(_)([^_\s](?:[^_]*[^_\s])?)_$/, "italic"),
    styleRule(/(?<!~)(~~)([^~\s](?:[^~]*[^~\s])?)~~$/, "strike"),
    styleRule(/(?<!`)(`)([^`]+)`$/, "code"),
    namedLink,
    bareLink,
  ],
});
