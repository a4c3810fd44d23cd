/** How far Firefox indents the plain text of each list, quote or definition. */
const MARGIN = "    ";
/** How much the plain text may have in one place that the HTML does not show. */
const MAX_SURPLUS = 500;
const LINE_CLASS = /((^|[\s_-])line|Line)(\s|_|$)/;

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

/** The spaces at the end of some white space in the HTML, if the plain text shows them as they are. */
export function shownSpaces(written: string, shown: string, depth: number): string {
  const lastLine = (blanks: string) => blanks.slice(blanks.lastIndexOf("\n") + 1);
  if (written.includes("\n") && !shown.includes("\n")) return "";
  const spaces = lastLine(written);
  const margin = shown.includes("\n") ? MARGIN.repeat(depth) : "";
  // A tab parts the cells of a row.
  return [margin, `${margin}\t`].some((it) => lastLine(shown) === it + spaces) ? spaces : "";
}
