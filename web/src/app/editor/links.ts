const SAFE_SCHEMES = new Set(["http:", "https:", "mailto:"]);
const MAX_LINK_LENGTH = 2500;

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

export function openLink(href: string): void {
  if (isSafeLink(href)) window.open(href, "_blank", "noopener,noreferrer");
}
