/** How far Firefox indents the plain text of each list or quote. */
const MARGIN = "    ";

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

  /** It tells nothing about the rest of the HTML. */
  abandon(): void {
    this.position = this.text.length;
  }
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
