// A mention reads as the person whom it calls, so one whose text is changed becomes plain text.
import { type Fragment, type Mark, type Node, type ResolvedPos } from "prosemirror-model";
import { ReplaceStep, Transform } from "prosemirror-transform";
import { schema } from "./schema";

/** Marks a transaction that inserts whole mentions: chosen, or pasted. */
export const BRINGS_MENTIONS = "bringsMentions";

interface MentionRange {
  readonly from: number;
  readonly to: number;
  readonly mark: Mark;
}

function mentionsInLine($position: ResolvedPos): MentionRange[] {
  const mentions: MentionRange[] = [];
  if ($position.depth === 0) return mentions;
  $position.parent.forEach((node, offset) => {
    const mark = schema.marks.mention.isInSet(node.marks);
    if (!mark) return;
    const start = $position.start() + offset;
    const last = mentions.at(-1);
    const joined = last?.to === start && last.mark.eq(mark) ? mentions.pop() : undefined;
    mentions.push({ from: joined?.from ?? start, to: start + node.nodeSize, mark });
  });
  return mentions.flatMap((it) => withoutRepeats(it, $position.doc));
}

/** Two mentions of one person may touch. */
function withoutRepeats(run: MentionRange, doc: Node): MentionRange[] {
  const text = doc.textBetween(run.from, run.to, null, " ");
  const { length } = /^(@.+?)\1+$/.exec(text)?.[1] ?? text;
  return Array.from({ length: text.length / length }, (_, i) => ({
    ...run,
    from: run.from + i * length,
    to: run.from + (i + 1) * length,
  }));
}

/** The mention that a position is in, or at the end of. */
export function mentionAt($position: ResolvedPos): MentionRange | undefined {
  const { pos } = $position;
  return mentionsInLine($position).find(({ from, to }) => from < pos && pos <= to);
}

function mentionCutAt($position: ResolvedPos): MentionRange | undefined {
  const mention = mentionAt($position);
  return mention && $position.pos < mention.to ? mention : undefined;
}

/** Adds the steps that end the mentions which `edit` has cut into. It ends in the text that `tr` has. */
export function endChangedMentions(tr: Transform, edit: Transform, isTyped: boolean): void {
  for (const [i, step] of [...edit.steps].entries()) {
    if (!(step instanceof ReplaceStep)) continue;
    const before = edit.docs[i] ?? edit.before;
    const mapping = edit.mapping.slice(i);
    for (const position of [step.from, step.to]) {
      const cut = mentionCutAt(before.resolve(position));
      if (cut) tr.removeMark(mapping.map(cut.from, -1), mapping.map(cut.to, 1), cut.mark);
    }
    // The browser puts what is typed over a whole mention into that mention's element.
    if (isTyped)
      tr.removeMark(mapping.map(step.from, -1), mapping.map(step.to, 1), schema.marks.mention);
  }
}

/** The copy of some lines, in which a mention that the selection's ends cut is plain text. */
export function withWholeMentions(lines: Fragment, $from: ResolvedPos, $to: ResolvedPos): Fragment {
  const [head, tail] = [mentionCutAt($from), mentionCutAt($to)];
  if (!head && !tail) return lines;
  const copy = new Transform(schema.nodes.doc.create(null, lines));
  const end = lines.size - 1;
  if (head) copy.removeMark(1, Math.min(end, 1 + head.to - $from.pos), head.mark);
  if (tail) copy.removeMark(Math.max(1, end - ($to.pos - tail.from)), end, tail.mark);
  return copy.doc.content;
}
