// What a person reads of a conversation, on the screen or in an export, in a form that compares.
import type { Page } from "playwright-core";

export interface Reading {
  readonly depth: number;
  readonly byline: string;
  /** Each is how many list items it is under, its kind or marker, and its styled text. */
  readonly lines: string[];
}

/** The numbers are read from the layout, since the style sheet draws them. */
async function drawnNumbers(page: Page): Promise<string[]> {
  const devtools = await page.context().newCDPSession(page);
  const { documents, strings } = await devtools.send("DOMSnapshot.captureSnapshot", {
    computedStyles: [],
  });
  await devtools.detach();
  const drawn = new Map<number, string>();
  for (const { nodes, layout } of documents) {
    const nameOf = (node = -1) => strings[nodes.nodeName?.[node] ?? -1];
    layout.nodeIndex.forEach((node, i) => {
      if (nameOf(node) === "::before" && nameOf(nodes.parentIndex?.[node]) === "OL")
        drawn.set(node, (drawn.get(node) ?? "") + (strings[layout.text[i] ?? -1] ?? ""));
    });
  }
  return [...drawn].sort(([a], [b]) => a - b).map(([, text]) => text);
}

export async function readScreen(page: Page): Promise<Reading[]> {
  return page.evaluate(read, { numbers: await drawnNumbers(page) });
}

export function readHtml(page: Page, html: string): Promise<Reading[]> {
  return page.evaluate(read, { html });
}

/** Runs in the page, so it can use nothing outside itself. */
function read({ html, numbers = [] }: { html?: string; numbers?: string[] }): Reading[] {
  const marks = { strong: "b", em: "i", u: "u", "s, del": "s", code: "c" };
  const styled = (line: Element, skip = "") => {
    let [text, look] = ["", ""];
    const walker = document.createTreeWalker(line, NodeFilter.SHOW_TEXT);
    for (let node = walker.nextNode(); node instanceof Text; node = walker.nextNode()) {
      const parent = node.parentElement ?? line;
      if (skip && parent.closest(skip) !== line.closest(skip)) continue;
      const styles = Object.entries(marks).map(([tag, name]) => (parent.closest(tag) ? name : ""));
      const own = styles.join("") + (parent.closest("a")?.getAttribute("href") ?? "");
      for (const char of node.data.replaceAll("\n", "")) {
        // Nobody can see that a blank is bold or italic.
        const seen = /\s/.test(char) && /^[bi]*$/.test(own) ? "" : own;
        text += seen === look ? char : `‹${seen}›${char}`;
        look = seen;
      }
    }
    return text;
  };
  const paragraph = (line: Element) => (/^[ \t]*$/.test(line.textContent) ? "" : styled(line));

  if (html === undefined) {
    return [...document.querySelectorAll<HTMLElement>("article:not(.draft)")].map((row) => {
      const quote = row.querySelector(".quote span")?.textContent;
      const byline = [
        row.querySelector(".byline .address, .deleted")?.textContent,
        row.querySelector(".tag.plain") &&
          ` (${row.querySelector(".tag.plain")?.textContent.toLowerCase()})`,
        quote !== undefined && `, in reply to “${quote}”`,
      ];
      let above: number[] = [];
      const lines = [...row.querySelectorAll<HTMLElement>(".line")].map((line) => {
        const { line: kind = "p", indent = 0, checked } = line.dataset;
        above = above.filter((other) => other < Number(indent));
        const level = above.length;
        if (line.matches("ul, ol")) above.push(Number(indent));
        if (kind === "number") return `${level} ${numbers.shift()} ${styled(line)}`;
        if (kind === "check")
          return `${level} bullet ${checked === "true" ? "☑" : "☐"} ${styled(line)}`;
        if (kind === "code") return `${level} code ${line.textContent}`;
        return `${level} ${kind} ${kind === "p" || kind === "quote" ? paragraph(line) : styled(line)}`;
      });
      return {
        depth: Number(row.style.getPropertyValue("--depth")),
        byline: byline.filter(Boolean).join(""),
        lines: lines.join() === "0 p " ? [] : lines,
      };
    });
  }

  const messages: Reading[] = [];
  const add = (line: string) => messages.at(-1)?.lines.push(line);
  const visit = (blocks: Iterable<Element>, depth: number, level: number, plain = "p") => {
    for (const block of blocks) {
      if (block.matches("h2")) {
        const byline = block.textContent
          .replace(/, (last changed )?[\d-]+ [\d:]+ UTC/g, "")
          .replace(/“\u2068(.*)\u2069”$/su, "“$1”");
        messages.push({ depth, byline, lines: [] });
      } else if (block.matches("blockquote")) {
        if (block.firstElementChild?.matches("h2")) visit(block.children, depth + 1, 0);
        else visit(block.children, depth, level, "quote");
      } else if (block.matches("ul, ol")) {
        [...block.children].forEach((item, i) => {
          const marker = block instanceof HTMLOListElement ? `${block.start + i}.` : "bullet";
          const own = item.querySelector(":scope > p:first-child");
          add(`${level} ${marker} ${own ? styled(own) : styled(item, "li")}`);
          visit(
            [...item.children].filter((child) => (own ? child !== own : child.matches("ul, ol"))),
            depth,
            level + 1,
          );
        });
      } else if (block.matches("pre")) {
        for (const line of block.textContent.split("\n").slice(0, -1)) add(`${level} code ${line}`);
      } else if (block.matches("h3, h4, h5")) {
        add(`${level} h${Number(block.tagName.slice(1)) - 2} ${styled(block)}`);
      } else {
        add(`${level} ${plain} ${paragraph(block)}`);
      }
    }
  };
  visit(new DOMParser().parseFromString(html, "text/html").body.children, 0, 0);
  return messages.map((message) =>
    message.lines.join() === "0 p " ? { ...message, lines: [] } : message,
  );
}
