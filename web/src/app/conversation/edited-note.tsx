import { Address } from "../ui/controls";
import { Dialog, openDialog } from "../ui/dialog";
import { fullTime, messageTime } from "../ui/times";

const MAX_NAMED = 4;

/** Says that a message is not just what its author wrote at the time beside their name. */
export function EditedNote({
  editors,
  changedMs,
}: {
  editors: readonly string[];
  changedMs: number;
}) {
  const named = editors.slice(0, editors.length > MAX_NAMED ? MAX_NAMED - 1 : MAX_NAMED);
  return (
    <p class="edited">
      Edited{named.length > 0 && ` by ${named.join(", ")}`}{" "}
      {editors.length > named.length && (
        <button class="link" onClick={() => openDialog(<EditorsDialog editors={editors} />)}>
          and {editors.length - named.length} others
        </button>
      )}{" "}
      · <time title={`Last changed ${fullTime(changedMs)}`}>{messageTime(changedMs)}</time>
    </p>
  );
}

function EditorsDialog({ editors }: { editors: readonly string[] }) {
  return (
    <Dialog title="Edited by">
      <ul class="people" tabIndex={0} aria-label="Editors">
        {editors.map((address) => (
          <li key={address}>
            <Address address={address} />
          </li>
        ))}
      </ul>
    </Dialog>
  );
}
