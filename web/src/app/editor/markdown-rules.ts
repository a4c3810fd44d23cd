// Markdown-style typing. A key is typed before a rule sees it, so undoing the rule leaves the text as
// it was typed. Backspace straight after a rule undoes it.
import { InputRule, inputRules } from "prosemirror-inputrules";
import type { ResolvedPos } from "prosemirror-model";
import { keydownHandler } from "prosemirror-keymap";
import { type Command, type EditorState, Plugin, type Transaction } from "prosemirror-state";
import { ANCHOR_MARKER } from "../../client";
import { setLine } from "./commands";
import { addressIn, linkFromInput } from "./links";
import { Numbering } from "./numbering";
import {
  isHeading,
  isList,
  type LineAttrs,
  lineAttrs,
  type LineStyle,
  PLAIN_LINE,
  schema,
  type TextStyle,
} from "./schema";

/** Marks a transaction that only shows others' changes. */
export const OTHERS = "others";
/** A pattern for the next key, if that would show a rule to have been wrong, as in `_private_name`. */
const WRONG_BEFORE = "wrongBefore";
/** Marks a rule whose text may be a file's pattern, and then the sign that is typed next. */
const MAY_BE_GLOB = "mayBeGlob";
const GLOB_SIGN = "globSign";
const MARKS_LINE = "marksLine";

type Handler = (
  state: EditorState,
  match: RegExpMatchArray,
  start: number,
  end: number,
) => ReturnType<typeof setLine> | null;

/** Code is typed as it stands. */
function rule(pattern: RegExp, handler: Handler): InputRule {
  return new InputRule(pattern, (state, match, start, end) =>
    typesCode(state) ? null : handler(state, match, start, end),
  );
}

function typesCode({ selection: { $from } }: EditorState): boolean {
  return lineAttrs($from.parent).line === "code" || !!schema.marks.code.isInSet($from.marks());
}

function startsLine({ parent, parentOffset }: ResolvedPos): boolean {
  return parentOffset === 0 && !lineAttrs(parent).continues;
}

function textBefore({ doc }: EditorState, position: number): string {
  const { parent, parentOffset } = doc.resolve(position);
  return parent.textBetween(0, parentOffset, null, " ");
}

/** Whether a position is in code, or after a backtick that is yet to be closed. */
function isInCode(state: EditorState, position: number): boolean {
  return (
    state.doc.rangeHasMark(position, position + 1, schema.marks.code) ||
    textBefore(state, position).split("`").length % 2 === 0
  );
}

/** Whether a line rule has applied since the caret came to its line. */
const lineIsMarked = new Plugin<boolean>({
  state: {
    init: () => false,
    apply(tr, isMarked, { selection }) {
      if (tr.getMeta(MARKS_LINE)) return true;
      if (!isMarked || tr.getMeta(OTHERS)) return isMarked;
      return tr.selection.$from.index(0) === selection.$from.index(0);
    },
  },
});

/**
 * A line that has a style takes one mark, which repeats it or changes the kind of list or heading, as when a
 * list is typed in Markdown. Only a box or a fence can follow that. Any other mark is text.
 */
function takesStyle(state: EditorState, style: LineStyle = ""): boolean {
  const { line } = lineAttrs(state.selection.$from.parent);
  if (!line || style === "code" || (style === "check" && isList(line) && line !== style))
    return true;
  const isAkin = style === line || [isList, isHeading].some((is) => is(style) && is(line));
  return isAkin && !lineIsMarked.getState(state);
}

function lineRule(pattern: RegExp, attrs: Partial<LineAttrs>): InputRule {
  return rule(pattern, (state, _match, start, end) => {
    const $start = state.doc.resolve(start);
    if (!startsLine($start) || !takesStyle(state, attrs.line)) return null;
    return setLine(state.tr.delete(start, end), $start.before(), attrs).setMeta(MARKS_LINE, true);
  });
}

/** Emphasis does not begin or end so, but `count(*) or sum(*)` and `*.c,*.h` do. */
const UNLIKE_WORDS = /^([)\]},;/]|\.(?!\.))|[([{/]$/;

/** Whether a bracket has its pair beyond a mark, as in `*p = (char*)x` and `(*p)*2`. A face has none. */
function crossesBracket(before: string, text: string): boolean {
  return /(?<![:;-])\([^()]*$/.test(text) || (before.endsWith("(") && /^[^(]*\)/.test(text));
}

/** These scripts have no space before a word, or before its ending. */
const UNSPACED = String.raw`[\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{scx=Hang}\p{scx=Thai}]`;
const SPACED_LETTER = new RegExp(String.raw`^(?!${UNSPACED})[\p{L}\p{N}_]`, "u");
const SPACED_LETTER_OR_SLASH = new RegExp(`^/|${SPACED_LETTER.source}`, "u");
const BOLD = new RegExp(
  String.raw`(?:(?<![\p{L}\p{M}\p{N}_*/])|(?<=${UNSPACED}))(\*\*)([^*\s](?:[^*]*[^*\s])?)\*\*$`,
  "u",
);

/** After any other sign of ASCII, an asterisk is a wildcard or an operator, as in `.*` and `f(*args`. */
const ITALIC =
  /(?<=(?:^|\s|[^\p{ASCII}\p{L}\p{M}\p{N}])(?:[([]|~~)*)(\*)([^*\s:=|\\_-](?:[^*]*[^*\s=|\\_-])?)\*$/u;

/** The keys that make code of it, as in `*a*b`, `*args,**kw` and a folder's glob. */
function wrongBefore(opening: string, text: string): RegExp | undefined {
  if (opening === "_") return /^[\p{L}\p{N}_]/u;
  if (opening.startsWith("*") && text.endsWith(",")) return /^[\w*]/;
  if (opening === "*" && /^[a-z]\S*$/i.test(text)) return SPACED_LETTER_OR_SLASH;
  return opening === "*" ? SPACED_LETTER : undefined;
}

/** The two keys that do so, as in `*2024*.log`: a file's ending, or the rest of a path. */
const GLOB_ENDING = /^(\.[a-z\d*?[{]|\/[a-z*?[{])/i;

/** Whether an asterisk here may begin the end of bold text, as in `**see *this*.**`. */
function mayEndBold(state: EditorState, key: string): boolean {
  return key === "*" && BOLD.test(`${textBefore(state, state.selection.head)}**`);
}

/** The pattern's groups are the opening delimiter and the text. Only delimiters are deleted. */
function styleRule(pattern: RegExp, style: TextStyle): InputRule {
  return rule(pattern, (state, [, opening = "", text = ""], start, end) => {
    const from = start + opening.length;
    const to = from + text.length;
    const before = textBefore(state, start);
    const isUnlikeWords = UNLIKE_WORDS.test(text) || crossesBracket(before, text);
    const isCode = isInCode(state, start) || isInCode(state, to) || isUnlikeWords;
    const inAddress = before.split(" ").at(-1)?.includes("://");
    if ((isCode && style !== "code") || inAddress) return null;
    const type = schema.marks[style];
    const tr = state.tr.addMark(from, to, type.create()).delete(to, end).delete(start, from);
    tr.setMeta(MAY_BE_GLOB, opening === "*" && !/\s/.test(text));
    return tr.removeStoredMark(type).setMeta(WRONG_BEFORE, wrongBefore(opening, text));
  });
}

/** Without a scheme, `[0](x)` and `handlers[name](event.data)` are calls. */
function isCall(before: string, target: string): boolean {
  return (
    !/^(https?|mailto):/i.test(target) && (/[\w\])]$/.test(before) || !/\w[.:/@]\w/.test(target))
  );
}

const namedLink = rule(
  /\[([^[\]]+)\]\(([^\s\ufffc]+)\)$/,
  (state, [, text = "", target = ""], start, end) => {
    const href = linkFromInput(target);
    const to = start + 1 + text.length;
    const isUnfinished = target.split("(").length > target.split(")").length;
    const isCode =
      isInCode(state, start) || isInCode(state, to) || isCall(textBefore(state, start), target);
    if (!href || isUnfinished || isCode) return null;
    const tr = state.tr.addMark(start + 1, to, schema.marks.link.create({ href }));
    return tr.delete(to, end).delete(start, start + 1);
  },
);

/** The word is read from the line, because a rule sees only the last 500 characters. */
export function linkLastWord(state: EditorState, start: number): Transaction | null {
  if (typesCode(state)) return null;
  const word = textBefore(state, start).split(/\s/).at(-1) ?? "";
  const address = addressIn(word);
  if (!address) return null;
  const from = start - word.length + address.start;
  const to = from + address.href.length;
  if (state.doc.rangeHasMark(from, to, schema.marks.link)) return null;
  return state.tr.addMark(from, to, schema.marks.link.create({ href: address.href }));
}

const bareLink = rule(/(?<=\S) $/, (state, _match, start) => linkLastWord(state, start));

/** Enter has already numbered the item. */
const ownNumber = rule(/^(\d+)[.)] $/, (state, [, typed], start, end) => {
  const $start = state.doc.resolve(start);
  const numbering = new Numbering();
  const shown = state.doc.children.map((line) => numbering.count(lineAttrs(line)))[$start.index(0)];
  if (!startsLine($start) || !shown || shown !== Number(typed) || lineIsMarked.getState(state))
    return null;
  return state.tr.delete(start, end).setMeta(MARKS_LINE, true);
});

const FENCE = "```";

/** A word after a fence may name a language. A space, or another fence, shows that it is code. */
const codeAfterFence = rule(/^```([^`\s]+)( |```)$/, (state, [, code = "", last], start, end) => {
  const $start = state.doc.resolve(start);
  const codeEnd = start + FENCE.length + code.length;
  if (!startsLine($start)) return null;
  const tr = last === FENCE ? state.tr.delete(codeEnd, end) : state.tr;
  return setLine(tr.delete(start, start + FENCE.length), $start.before(), { line: "code" });
});

const closingFence = new InputRule(/^```$/, (state, _match, start, end) => {
  const $start = state.doc.resolve(start);
  const isAlone = startsLine($start) && end === $start.end();
  if (!isAlone || lineAttrs($start.parent).line !== "code") return null;
  return setLine(state.tr.delete(start, end), $start.before(), PLAIN_LINE).setMeta(FENCE, true);
});

/** Enter after a fence ends the fence, and adds no line. */
export const endFence: Command = (state, dispatch) => {
  const { empty, $from } = state.selection;
  if (lastRule.getState(state)?.getMeta(FENCE)) {
    dispatch?.(state.tr.setSelection(state.selection));
    return true;
  }
  const line = state.doc.textBetween($from.start(), $from.end(), null, ANCHOR_MARKER);
  const opens = empty && $from.pos === $from.end() && /^```[\w+#.-]*$/.test(line);
  if (!opens || lineAttrs($from.parent).line === "code") return false;
  const tr = state.tr.delete($from.start(), $from.pos);
  dispatch?.(setLine(tr, $from.before(), { line: "code", checked: false, start: null }));
  return true;
};

const rules = inputRules({
  rules: [
    lineRule(/^# $/, { line: "h1" }),
    lineRule(/^## $/, { line: "h2" }),
    lineRule(/^### $/, { line: "h3" }),
    lineRule(/^[-*] $/, { line: "bullet" }),
    lineRule(/^1[.)] $/, { line: "number" }),
    ownNumber,
    lineRule(/^\[ ?\] $/, { line: "check", checked: false }),
    lineRule(/^\[x\] $/, { line: "check", checked: true }),
    lineRule(/^> $/, { line: "quote" }),
    lineRule(/^``` $/, { line: "code" }),
    codeAfterFence,
    closingFence,
    styleRule(BOLD, "bold"),
    styleRule(ITALIC, "italic"),
    styleRule(/(?<=^|[\s(])(_)([^_\s](?:[^_]*[^_\s])?)_$/, "italic"),
    styleRule(/(?<!~)(~~)([^~\s](?:[^~]*[^~\s])?)~~$/, "strike"),
    styleRule(/(?<!`)(`)([^`]+)`$/, "code"),
    namedLink,
    bareLink,
  ],
});

export function isRule(tr: Transaction): boolean {
  return tr.getMeta(rules) !== undefined;
}

/** Keeps a transaction that passes the test, until the person does something else. */
function latest(test: (tr: Transaction) => boolean): Plugin<Transaction | undefined> {
  return new Plugin<Transaction | undefined>({
    state: {
      init: () => undefined,
      apply(tr, last) {
        if (test(tr)) return tr;
        return (tr.docChanged || tr.selectionSet) && !tr.getMeta(OTHERS) ? undefined : last;
      },
    },
  });
}

const lastRule = latest(isRule);
const lastSign = latest((tr) => tr.getMeta(GLOB_SIGN) !== undefined);

export function markdownTyping(undo: () => void): Plugin[] {
  const takeBack: Command = (state) => {
    if (!lastRule.getState(state)) return false;
    undo();
    return true;
  };
  const typing = new Plugin({
    props: {
      handleKeyDown: keydownHandler({ Backspace: takeBack, "Shift-Backspace": takeBack }),
      handleTextInput(view, _from, _to, text, typed) {
        const applied = view.composing ? undefined : lastRule.getState(view.state);
        const wrong = applied?.getMeta(WRONG_BEFORE) as RegExp | undefined;
        const sign = lastSign.getState(view.state)?.getMeta(GLOB_SIGN) as string | undefined;
        const isGlob = sign && GLOB_ENDING.test(sign + text) && !mayEndBold(view.state, text);
        if (wrong?.test(text)) {
          undo();
          view.dispatch(view.state.tr.insertText(text).scrollIntoView());
        } else if (!view.composing && isGlob) {
          undo();
          undo();
          view.dispatch(view.state.tr.insertText(sign + text).scrollIntoView());
        } else {
          const isSign = applied?.getMeta(MAY_BE_GLOB) === true && /^[./]$/.test(text);
          view.dispatch(typed().setMeta(GLOB_SIGN, isSign ? text : undefined));
        }
        const { head, empty } = view.state.selection;
        if (empty) rules.props.handleTextInput?.call(rules, view, head, head, "", typed);
        return true;
      },
    },
  });
  return [typing, rules, lastRule, lastSign, lineIsMarked];
}
