// Superscripts, subscripts and formulas as plain text that means the same.

const PLAIN = "0123456789+-−=()ni";
const SCRIPTS = { "^": "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁼⁽⁾ⁿⁱ", _: "₀₁₂₃₄₅₆₇₈₉₊₋₋₌₍₎ₙᵢ" };
/** Ordinals, marks and bracketed notes read the same on the line. */
const UNAMBIGUOUS = /^(st|nd|rd|th|[®™©°†‡*′″]+|(\[[^\]]*\])+|)$/;

export type Script = keyof typeof SCRIPTS;

/** Unicode's small characters if it has them all, or else the notation `x^(a/b)`. */
export function scriptText(text: string, script: Script, element: Element): string {
  const core = text.trim();
  if (UNAMBIGUOUS.test(core)) return text;
  const small = Array.from(core, (char) => SCRIPTS[script][PLAIN.indexOf(char)]);
  // Without brackets, what follows would read as part of the script.
  const runsOn = /^[\p{L}\p{N}]/u.test(text.slice(text.trimEnd().length) + textAfter(element));
  const plain = script + (runsOn && !core.startsWith("(") ? `(${core})` : grouped(core));
  return text.replace(core, () => (small.every(Boolean) ? small.join("") : plain));
}

function textAfter(node: Node): string {
  if (node.nextSibling) return node.nextSibling.textContent ?? "";
  return node.parentElement?.matches("span, b, i, em, strong, a, mrow")
    ? textAfter(node.parentElement)
    : "";
}

function grouped(text: string): string {
  return /^(.|[\d.]+|\([^()]*\))$/u.test(text) ? text : `(${text})`;
}

/** MathML on one line. */
export function formulaText(element: Element): string {
  const parts = Array.from(element.children, formulaText);
  const [a = "", b = "", c = ""] = parts;
  const base = element.firstElementChild?.childElementCount ? grouped(a) : a;
  switch (element.localName) {
    case "annotation":
    case "annotation-xml":
    case "mphantom":
      return "";
    case "mspace":
      return " ";
    case "mfrac":
      // Without its brackets, one half of x would read as one over 2x.
      return element.parentElement?.childElementCount === 1 || isBetweenOperators(element)
        ? `${grouped(a)}/${grouped(b)}`
        : `(${grouped(a)}/${grouped(b)})`;
    case "msqrt":
      return `√${grouped(parts.join(""))}`;
    case "mroot":
      return `${grouped(a)}^(1/${grouped(b)})`;
    case "msup":
    case "mover":
      return base + scriptText(b, "^", element);
    case "msub":
    case "munder":
      return base + scriptText(b, "_", element);
    case "msubsup":
    case "munderover":
      return base + scriptText(b, "_", element) + scriptText(c, "^", element);
    case "mfenced":
      return `${element.getAttribute("open") ?? "("}${parts.join(", ")}${element.getAttribute("close") ?? ")"}`;
    case "mtr":
      return parts.join(", ");
    case "mtable":
      return parts.join("; ");
    default:
      return parts.length > 0
        ? parts.join("")
        : element.textContent.trim().replace(/[\u2061-\u2064]/g, "");
  }
}

function isBetweenOperators({ previousElementSibling, nextElementSibling }: Element): boolean {
  return [previousElementSibling, nextElementSibling].every(
    (it) => !it || (it.localName === "mo" && /^[-−+=<>≤≥≈≠,]$/.test(it.textContent.trim())),
  );
}
