/** How far Firefox indents the plain text of each list, quote or definition. */
const MARGIN = "    ";
/** How much the plain text may have in one place that the HTML does not show. */
const MAX_SURPLUS = 500;
const LINE_CLASS = /((^|[\s_-])line|Line)(\s|_|$)/;
const BLOCK_CLASS = /^(d-|is-|u-)?block$/;
/** From which width of the window, in pixels, a class with such a prefix applies. */
const BREAKPOINTS = { sm: 640, md: 768, lg: 1024, xl: 1280, "2xl": 1536 };
const WORDS_MEET = /[\p{L}\p{N}]\n[\p{L}\p{N}]/u;
const CLAUSES_MEET = /[\p{L}\p{N}]([,:;!?]\n\p{L}|\.\n\p{Lu})|\p{L}[,:;!?]\n\p{N}/u;
/** These scripts have no blanks between words. */
const UNSPACED = String.raw`[\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{scx=Thai}]`;
const UNSPACED_MEET = new RegExp(`${UNSPACED}\n${UNSPACED}`, "u");
/** What belongs to the word on its other side. */
const SIGN_AT_SEAM = /[-_([{=]\n|\n([,:;!?)\]}]|\.(\s|$))/;

/**
 * The plain text that was copied together with some HTML, read in step with it. Firefox copies nothing
 * of a page's style sheets, so only this tells which line breaks and spaces were shown.
 */
export class PlainCopy {
  private readonly text: string;
  private position = 0;

  constructor(text: string) {
    this.text = text.replace(/\r\n?/g, "\n").replaceAll("\u00a0", " ");
  }

  get isGiven(): boolean {
    return this.text !== "";
  }

  /** Moves past these words and returns the white space before them, if they come next. */
  pass(words: string): string | undefined {
    const { text, position } = this;
    const wanted = words.replaceAll("\u00a0", " ");
    let start = position;
    while (!text.startsWith(wanted, start)) if (!/\s/.test(text.charAt(start++))) return undefined;
    this.position = start + wanted.length;
    return text.slice(position, start);
  }

  /** Moves past the line breaks that come next, and returns them. */
  passBreaks(): string {
    const [breaks = ""] = /^\s*\n/.exec(this.text.slice(this.position)) ?? [];
    this.position += breaks.length;
    return breaks;
  }

  /** Moves past these words if they come soon, as after a quotation mark or a picture's title. */
  seek(words: string): void {
    const near = this.text.slice(this.position, this.position + MAX_SURPLUS + words.length);
    const start = near.indexOf(words.replaceAll("\u00a0", " "));
    if (start >= 0) this.position += start + words.length;
  }
}

/** Whether an inline element's place or name suggests that a style sheet makes a line of it. */
export function mayBeLine(element: HTMLElement): boolean {
  return (
    element.matches("pre > *, pre > code > *, [data-line]") || LINE_CLASS.test(element.className)
  );
}

/** By the utility classes of common style sheets. Outside `pre`, the plain text joins such spans. */
export function isNamedBlock({ className, classList }: HTMLElement): boolean {
  const isBlock = [...classList].some((name) => BLOCK_CLASS.test(withoutBreakpoint(name)));
  return isBlock && !className.includes("inline");
}

/** Drops a prefix that applies. The page is taken to have been as wide as this one. */
function withoutBreakpoint(name: string): string {
  const applies = ([prefix, width]: [string, number]) =>
    name.startsWith(`${prefix}:`) && innerWidth >= width;
  return Object.entries(BREAKPOINTS).some(applies) ? name.slice(name.indexOf(":") + 1) : name;
}

export function hasWords({ textContent }: Node): boolean {
  return /\S\s+\S/.test(textContent ?? "");
}

/**
 * Whether two boxes that the plain text parts would read as other words if they touched. Those that
 * did touch in a row meet at a sign, as in `db-` and `prod`, a highlight or a raised or lowered part.
 */
export function wouldRunTogether(left: Node, right: Node, isCode: boolean): boolean {
  const [end, start] = [left.textContent?.slice(-3) ?? "", right.textContent?.slice(0, 2) ?? ""];
  const isPart = [left, right].some(({ nodeName }) => /^(MARK|SUB|SUP)$/.test(nodeName));
  if (isPart || /\s$/.test(end) || /^\s/.test(start)) return false;
  const seam = `${end}\n${start}`;
  if (!isCode && UNSPACED_MEET.test(seam)) return false;
  if (WORDS_MEET.test(seam) || (!isCode && CLAUSES_MEET.test(seam))) return true;
  return hasWords(left) && hasWords(right) && !SIGN_AT_SEAM.test(seam);
}

/** The spaces at the end of some white space in the HTML, if the plain text shows them as they are. */
export function shownSpaces(written: string, shown: string, depth: number): string {
  const lastLine = (blanks: string) => blanks.slice(blanks.lastIndexOf("\n") + 1);
  if (written.includes("\n") && !shown.includes("\n")) return "";
  const spaces = lastLine(written);
  const margin = shown.includes("\n") ? MARGIN.repeat(depth) : "";
  // A tab parts the cells of a row.
  return [margin, `${margin}\t`].some((it) => lastLine(shown) === it + spaces) ? spaces : "";
}
