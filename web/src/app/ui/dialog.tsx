import { signal } from "@preact/signals";
import { X } from "lucide-preact";
import type { ComponentChildren, VNode } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { Listeners } from "../../client";
import { IconButton } from "./controls";

const current = signal<VNode | undefined>(undefined);

/** Fires when a dialog has closed, and the element that had the focus before it is gone. */
export const focusLosses = new Listeners();

export function hasDialog(): boolean {
  return current.peek() !== undefined;
}

export function openDialog(dialog: VNode): void {
  current.value = dialog;
}

/** Closes at once, so that the caller can move the focus afterwards. */
export function closeDialog(): void {
  const dialog = document.querySelector("dialog");
  dialog?.close();
  current.value = undefined;
  if (dialog && document.activeElement?.matches("body, dialog, dialog *")) focusLosses.notify();
}

export function DialogOutlet() {
  return current.value ?? null;
}

export function Dialog({ title, children }: { title: string; children: ComponentChildren }) {
  const ref = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => ref.current?.showModal(), []);
  return (
    <dialog
      ref={ref}
      aria-labelledby="dialog-title"
      onCancel={closeDialog}
      onMouseDown={(event) => {
        if (event.target !== ref.current) return;
        // Otherwise the press goes on to take the focus from where the dialog has put it back.
        event.preventDefault();
        closeDialog();
      }}
    >
      <div class="dialog-body">
        <h2 id="dialog-title">{title}</h2>
        {children}
        <IconButton icon={X} label="Close" onClick={closeDialog} />
      </div>
    </dialog>
  );
}

interface FormProps {
  readonly action: string;
  readonly danger?: boolean;
  readonly error?: string;
  readonly onSubmit: (field: (name: string) => string) => void;
  readonly children: ComponentChildren;
  /** More buttons, on the left. */
  readonly extra?: ComponentChildren;
}

export function DialogForm({ action, danger, error, onSubmit, children, extra }: FormProps) {
  return (
    <form class="stack" onSubmit={submitted(onSubmit)}>
      {children}
      <FormError error={error} />
      <div class="buttons">
        {extra}
        <button type="button" class="button" onClick={closeDialog}>
          Cancel
        </button>
        <button class={danger ? "button danger" : "button primary"}>{action}</button>
      </div>
    </form>
  );
}

export function FormError({ error }: { error: string | undefined }) {
  return error ? (
    <p class="error" role="alert">
      {error}
    </p>
  ) : null;
}

/** A submit handler that reads fields by name. Several values of one name are joined by spaces. */
export function submitted(
  handle: (field: (name: string) => string, form: HTMLFormElement) => void,
) {
  return (event: SubmitEvent & { currentTarget: HTMLFormElement }) => {
    event.preventDefault();
    const data = new FormData(event.currentTarget);
    const field = (name: string) =>
      data
        .getAll(name)
        .filter((value) => typeof value === "string")
        .join(" ");
    handle(field, event.currentTarget);
  };
}

export function confirmThen(
  question: { title: string; text: string; action: string },
  act: () => void,
): void {
  const confirm = () => {
    closeDialog();
    act();
  };
  openDialog(
    <Dialog key={question.title} title={question.title}>
      <DialogForm action={question.action} danger onSubmit={confirm}>
        <p>{question.text}</p>
      </DialogForm>
    </Dialog>,
  );
}
