import { useState } from "preact/hooks";
import { linkAtSelection, setLink } from "../editor/link-commands";
import { linkFromInput } from "../editor/links";
import type { MessageEditor } from "../editor/message-editor";
import { closeDialog, Dialog, DialogForm, openDialog } from "../ui/dialog";

export function openLinkDialog(editor: MessageEditor): void {
  openDialog(<LinkDialog editor={editor} href={linkAtSelection(editor.view.state)?.href} />);
}

function LinkDialog({ editor, href }: { editor: MessageEditor; href: string | undefined }) {
  const [error, setError] = useState<string>();
  const finish = (link: string | undefined) => {
    closeDialog();
    editor.run(setLink(link));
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
