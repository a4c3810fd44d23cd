import { useState } from "preact/hooks";
import type { Place } from "../../client";
import { placeIn } from "../../client/session/presence";
import { linkAtSelection, setLink } from "../editor/link-commands";
import { linkFromInput } from "../editor/links";
import type { MessageEditor } from "../editor/message-editor";
import { closeDialog, Dialog, DialogForm, openDialog } from "../ui/dialog";
import type { Scene } from "./scene";

interface Props {
  readonly stage: Scene;
  readonly editor: MessageEditor;
  readonly href: string | undefined;
}

export function openLinkDialog(stage: Scene, editor: MessageEditor): void {
  const href = linkAtSelection(editor.view.state)?.href;
  openDialog(<LinkDialog stage={stage} editor={editor} href={href} />);
}

/** The editor's selection on a later stage, unless what it held is not there. */
function selectionOn({ document }: Scene, { place: old }: MessageEditor): Place | undefined {
  const place = placeIn(document, old);
  const isLost = old.anchor === old.head ? old.head && !place?.head : place?.anchor === place?.head;
  return isLost ? undefined : place;
}

function LinkDialog({ stage, editor, href }: Props) {
  const [error, setError] = useState<string>();
  const finish = (link: string | undefined) => {
    const { current } = stage;
    const place = current === stage ? editor.place : selectionOn(current, editor);
    if (!place || !current.mayChange(place.message)) {
      setError("That text can no longer be edited. Copy the address, and select the words again.");
      return;
    }
    closeDialog();
    if (current !== stage) current.resume(place.message, place);
    current.editors.get(place.message.id)?.run(setLink(link));
  };
  const submit = (field: (name: string) => string) => {
    const link = linkFromInput(field("address"));
    if (link) finish(link);
    else setError("Give a web address (http or https) or an email address.");
  };
  const remove = href && (
    <button type="button" class="button quiet" onClick={() => finish(undefined)}>
      Remove link
    </button>
  );
  return (
    <Dialog title={href ? "Edit link" : "Add link"}>
      <DialogForm action="Apply" error={error} onSubmit={submit} extra={remove}>
        <label>
          Address
          <input
            name="address"
            defaultValue={href}
            inputMode="url"
            autocomplete="off"
            required
            autofocus
          />
        </label>
      </DialogForm>
    </Dialog>
  );
}
