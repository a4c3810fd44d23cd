import { ANCHOR_MARKER, attributesOf, type Edits, type Message, type Span } from "../../src/client";

/** Much of it means something in Markdown or HTML. */
const WORDS = [
  ..."a Note: text 这是 「重点」 内容 é 😀 € שלום x_y 7 1. 2) + - * ** _ __ ~ ~~ ` `` ``` ~~~ # ## > = === --- | ! [ ] ( ) \\ : . < & \" '".split(
    " ",
  ),
  ...[
    "<b>",
    "</u>",
    "<!--",
    "&amp;",
    "&#43;",
    "[x]: /u",
    "![i](u)",
    "<http://a.test>",
    "+ ",
    "- ",
    "1. ",
    "[ ] ",
    " #",
  ],
  ...[" ", " ", " ", "    ", "\t", "\u00a0", "\u3000", "\u2028"],
];
const STYLES = ["bold", "italic", "underline", "strike", "code"];
const LINKS = [
  "https://a.test/",
  "https://a.test/a_(b)?x=1&copy;=2",
  "https://a.test/a b\\<c>",
  "mailto:a@a.test",
  "javascript:alert(1)",
];
const LINES = [
  "",
  "",
  "h1",
  "h2",
  "h3",
  "bullet",
  "bullet",
  "number",
  "number",
  "number",
  "number",
  "check",
  "quote",
  "code",
  "unknown",
];
/** The screen indents no further. */
const MOST_DEPTH = 4;

/** Adds seeded random rich text, with replies, inline replies and deletions. */
export function writeRandomThreads(edits: Edits, seed: number, count: number): void {
  let state = seed;
  const below = (bound: number) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * bound);
  };
  const pick = <T>(choices: readonly T[]) => choices[below(choices.length)] as T;
  const some = <T>(most: number, make: () => T) => Array.from({ length: below(most + 1) }, make);
  const span = (text: string, attributes: Record<string, string>): Span => ({
    text,
    attributes: attributesOf(
      Object.fromEntries(Object.entries(attributes).filter(([, value]) => value)),
    ),
  });
  const words = () =>
    span(pick(WORDS) + some(2, () => pick(WORDS)).join(""), {
      ...Object.fromEntries(some(below(4), () => [pick(STYLES), "1"] as const)),
      link: below(8) === 0 ? pick(LINKS) : "",
    });
  const marker = () =>
    span("\n", {
      line: pick(LINES),
      indent: pick(["", "", "", "", "1", "1", "2", "3", "9"]),
      checked: pick(["", "1"]),
      start: below(8) === 0 ? pick(["0", "1", "5", "10", "x"]) : "",
      first: below(20) === 0 ? "1" : "",
    });

  const depths = new Map<Message, number>();
  for (let i = 0; i < count; i++) {
    const parents = [...depths].slice(-3).filter(([, depth]) => depth < MOST_DEPTH);
    const [parent, depth = -1] = parents.length > 0 && below(3) > 0 ? pick(parents) : [];
    const message = edits.post("", parent?.id);
    depths.set(message, depth + 1);
    edits.insert(message, undefined, [
      ...some(below(3), words),
      ...some(12, () => [marker(), ...some(5, words)]).flat(),
    ]);
    if (parent && below(2) === 0) {
      const anchor = span(ANCHOR_MARKER, { reply: String(message.id) });
      edits.insert(parent, pick(parent.items.slice()), [anchor]);
    }
  }
  for (const message of depths.keys()) {
    if (below(4) > 0) continue;
    edits.deleteMessage(message);
    if (below(4) === 0) edits.insert(message, undefined, [words()]);
  }
}
