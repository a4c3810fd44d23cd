import { find } from "linkifyjs";

const SAFE_SCHEMES = new Set(["http:", "https:", "mailto:"]);
export const MAX_LINK_LENGTH = 2500;

/** Whether following this link can only open a page or a mail. Anyone may have written it. */
export function isSafeLink(href: string): boolean {
  return href.length <= MAX_LINK_LENGTH && SAFE_SCHEMES.has(URL.parse(href)?.protocol ?? "");
}

/** The link that a person means by, say, `example.org/runbook`. */
export function linkFromInput(input: string): string | undefined {
  const text = input.trim();
  const hasScheme = /^[a-z][a-z0-9+.-]*:(?!\d+(\/|$))/i.test(text);
  const scheme = /^[^/]+@[^/]+$/.test(text) ? "mailto:" : "https://";
  const href = hasScheme ? text : scheme + text;
  return isSafeLink(href) && !/\s/.test(href) ? href : undefined;
}

/** Whether some text is one web address and nothing else. */
export function isAddress(text: string): boolean {
  return /^https?:\/\/\S+$/i.test(text) && isSafeLink(text);
}

/** Whether some text shows only a part of an address, as pages do with long ones. */
export function isShortened(text: string): boolean {
  return /…|\.\.\.$/.test(text);
}

/** The web address in a word, without the brackets and punctuation of the sentence around it. */
export function addressIn(word: string): { href: string; start: number } | undefined {
  const start = word.search(/\bhttps?:\/\//i);
  // Chinese and Japanese punctuation has no space after it.
  const [text = ""] = word.slice(start).split(/[。、，；：！？「」『』（）]/u);
  const href = start < 0 ? undefined : find(text, "url").find((it) => it.start === 0)?.value;
  return href && isAddress(href) ? { href, start } : undefined;
}

export function openLink(href: string): void {
  if (isSafeLink(href)) window.open(href, "_blank", "noopener,noreferrer");
}
