// Typing @ offers the participants. Choosing one alerts them. `LocalEdits` decides for the rest.
import { chainCommands } from "prosemirror-commands";
import { keydownHandler } from "prosemirror-keymap";
import { DOMSerializer } from "prosemirror-model";
import { type Command, type EditorState, Plugin, PluginKey } from "prosemirror-state";
import { EVERYONE } from "../../client";
import { nameOf } from "../account/names";
import { fold } from "../ui/highlight";
import { ALERTS } from "./local-edits";
import { OTHERS } from "./markdown-rules";
import { BRINGS_MENTIONS, mentionAt } from "./mention-edits";
import { MentionMenu } from "./mention-menu";
import { lineAttrs, mentionToDom, schema, whomOf } from "./schema";

const MOST_OFFERED = 8;
const LONGEST_TYPED = 100;
/** After a letter or a slash, it is part of an address. */
const TYPED = /(?<![\p{scx=Latn}\d._+/@-])@([\p{L}\p{M}\p{N}\p{Join_Control}._+@'’-]*)$/u;

export interface Mentionable {
  /** Whoever is using the editor. */
  readonly author: string;
  participants(): Iterable<string>;
  nameOf(address: string): string;
  may(what: "everyone"): boolean;
}

interface Offer {
  /** What follows the @, up to the caret. */
  readonly typed: string;
  readonly people: readonly string[];
  /** -1 while nobody is: after a bare @, Enter still ends the line. */
  readonly chosen: number;
}

const key = new PluginKey<Offer | undefined>("mentioning");

function isCalled(address: string, typed: string): boolean {
  const words = (text: string) => ` ${fold(text).replace(/[-'’]/g, " ")}`;
  const spelling = (text: string) => fold(text).replaceAll("’", "'");
  const name = nameOf(address) ?? "";
  // Unless the name has it too, this is a closing quote or a dash.
  if (/[-'’]$/.test(typed) && !spelling(name).includes(spelling(typed))) return false;
  return words(name).includes(words(typed));
}

/** Those whose address starts so, then those with a part or a name that does. Everyone comes last. */
function matching(typed: string, host: Mentionable): string[] {
  const start = typed.toLowerCase();
  const others = [...host.participants()].filter((it) => it !== host.author && it.includes(start));
  const people = new Set([
    ...others.filter((address) => address.startsWith(`${start}@`)),
    ...others.filter((address) => address.startsWith(start)),
    ...others.filter((address) => address.split(/[._+@-]/).some((it) => it.startsWith(start))),
    ...[...host.participants()].filter((it) => it !== host.author && isCalled(it, typed)),
  ]);
  const everyone = EVERYONE.startsWith(start) && host.may("everyone") ? [EVERYONE] : [];
  return [...[...people].slice(0, MOST_OFFERED - everyone.length), ...everyone];
}

function offerAt({ selection, doc }: EditorState, host: Mentionable): Offer | undefined {
  const { $from, empty, from } = selection;
  if (!empty || $from.depth === 0 || lineAttrs($from.parent).line === "code") return undefined;
  const before = doc.textBetween(Math.max($from.start(), from - LONGEST_TYPED), from, null, " ");
  const typed = TYPED.exec(before)?.[1];
  if (typed === undefined || before.split("`").length % 2 === 0) return undefined;
  const { code, link, mention } = schema.marks;
  if ([code, link, mention].some((mark) => doc.rangeHasMark(from - typed.length - 1, from, mark)))
    return undefined;
  const people = matching(typed, host);
  return people.length > 0 ? { typed, people, chosen: typed ? 0 : -1 } : undefined;
}

function change(next: (offer: Offer) => Offer | undefined): Command {
  return (state, dispatch) => {
    const offer = key.getState(state);
    if (offer) dispatch?.(state.tr.setMeta(key, { offer: next(offer) }));
    return offer !== undefined;
  };
}

const move = (by: number) =>
  change((it) => ({
    ...it,
    chosen: (Math.max(it.chosen + by, -1) + it.people.length) % it.people.length,
  }));
const close = change(() => undefined);

const deleteMention: Command = ({ selection: { empty, $from, from }, tr }, dispatch) => {
  const mention = mentionAt($from);
  if (!empty || mention?.to !== from) return false;
  dispatch?.(tr.delete(mention.from, from).removeStoredMark(schema.marks.mention));
  return true;
};

export function mentioning(host: Mentionable): Plugin {
  const labelOf = (whom: string) => {
    const name = whom === EVERYONE ? whom : host.nameOf(whom);
    return name === EVERYONE ? whom : name;
  };
  const complete =
    (picked?: string, following = " "): Command =>
    (state, dispatch) => {
      const offer = key.getState(state);
      const whom = picked ?? offer?.people[offer.chosen];
      if (!offer || !whom) return false;
      const { from, $from } = state.selection;
      const marks = $from.marks();
      const tr = state.tr.replaceWith(from - offer.typed.length - 1, from, [
        schema.text(`@${labelOf(whom)}`, schema.marks.mention.create({ whom }).addToSet(marks)),
        schema.text(following, marks),
      ]);
      dispatch?.(tr.setMeta(ALERTS, true).setMeta(BRINGS_MENTIONS, true).scrollIntoView());
      return true;
    };
  return new Plugin<Offer | undefined>({
    key,
    state: {
      init: () => undefined,
      apply(tr, offer, _old, state) {
        const set = tr.getMeta(key) as { offer?: Offer } | undefined;
        if (set) return set.offer;
        if (tr.docChanged && !tr.getMeta(OTHERS)) return offerAt(state, host);
        return offer && offerAt(state, host)?.typed === offer.typed ? offer : undefined;
      },
    },
    props: {
      handleKeyDown: keydownHandler({
        ArrowDown: move(1),
        ArrowUp: move(-1),
        Enter: complete(),
        Tab: chainCommands(complete(), move(1)),
        Escape: close,
        Backspace: deleteMention,
      }),
      // A whole name needs no choosing.
      handleTextInput({ state, dispatch, composing }, _from, _to, text) {
        const offer = key.getState(state);
        const typed = offer?.typed.toLowerCase();
        const whom = offer?.people.find((it) => typed === it || typed === labelOf(it));
        return (
          !!whom && !composing && /^[ ,:!?]$/.test(text) && complete(whom, text)(state, dispatch)
        );
      },
      handleDOMEvents: { blur: ({ state, dispatch }) => void close(state, dispatch) },
      markViews: {
        mention: (mark) =>
          DOMSerializer.renderSpec(
            document,
            mentionToDom(mark, [host.author, EVERYONE].includes(whomOf(mark))),
          ),
      },
    },
    view(view) {
      const menu = new MentionMenu(view, (whom) => complete(whom)(view.state, view.dispatch));
      return {
        update({ state }) {
          const offer = key.getState(state);
          if (!offer || !view.hasFocus()) menu.hide();
          else menu.show(offer.people, offer.chosen, state.selection.from - offer.typed.length - 1);
        },
        destroy: () => menu.hide(),
      };
    },
  });
}
