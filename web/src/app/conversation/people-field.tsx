import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { Address } from "../ui/controls";
import { SEPARATORS } from "./addresses";

const MAX_SUGGESTIONS = 3;

interface Props {
  readonly label: string;
  /** The addresses to suggest, likeliest first. */
  readonly known: readonly string[];
  readonly initial?: string;
  readonly required?: boolean;
  readonly autofocus?: boolean;
}

/** A form's field "people": a list of addresses, with suggestions for the one being typed. */
export function PeopleField({ label, known, initial = "", ...rest }: Props) {
  const input = useRef<HTMLInputElement>(null);
  const [text, setText] = useState(initial);
  // What the inbox learns meanwhile must not move a suggestion from under the pointer.
  const [order] = useState(known);
  useLayoutEffect(() => {
    input.current?.setSelectionRange(initial.length, initial.length);
    input.current?.form?.addEventListener("reset", () => setText(""));
  }, []);

  const words = text.toLowerCase().split(/[\s,;<>]+/);
  const last = text.split(SEPARATORS).at(-1) ?? "";
  const typing = last.toLowerCase();
  const suggestions = order
    .filter((address) => address.includes(typing))
    .filter((address) => known.includes(address) && !words.includes(address))
    .slice(0, MAX_SUGGESTIONS);
  const choose = (address: string) => {
    setText(`${text.slice(0, text.length - last.length)}${address}, `);
    input.current?.focus();
  };
  return (
    <div class="people-field">
      <label>
        {label}
        <input
          ref={input}
          name="people"
          placeholder="name@example.org"
          autocapitalize="off"
          autocomplete="off"
          spellcheck={false}
          value={text}
          onInput={(event) => setText(event.currentTarget.value)}
          {...rest}
        />
      </label>
      <div class="suggestions" role="group" aria-label="Suggestions">
        {suggestions.map((address) => (
          <button key={address} type="button" class="button" onClick={() => choose(address)}>
            <Address address={address} />
          </button>
        ))}
        {suggestions.length === 0 && <small>Put commas between several addresses.</small>}
      </div>
    </div>
  );
}
