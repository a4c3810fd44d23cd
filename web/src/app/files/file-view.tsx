import { Paperclip } from "lucide-preact";
import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { NodeView } from "prosemirror-view";
import { type FileInfo, HttpError } from "../../client";
import { Dialog, openDialog } from "../ui/dialog";
import { describe, isPassing, sentence } from "../ui/explanations";
import { toast } from "../ui/toasts";
import { save, sizeLabel } from "./saving";
import { isPicture, type Shelf } from "./shelf";

const RETRY_MS = 5000;
const BOX_PX = { width: 560, height: 340 };

interface Props {
  readonly file: FileInfo;
  readonly shelf: Shelf;
}

/** Draws a file into its element of a message. */
export function fileView(dom: HTMLElement, file: FileInfo, shelf: Shelf): NodeView {
  shelf.seen.add(file.digest);
  dom.replaceChildren();
  const Shown = isPicture(file) ? Picture : Chip;
  render(<Shown file={file} shelf={shelf} />, dom);
  return {
    dom,
    ignoreMutation: ({ type }) => type !== "selection",
    stopEvent: (event) => event instanceof KeyboardEvent,
    destroy: () => render(null, dom),
  };
}

/** Here a server that cannot answer yet has a reason that people can use. */
export function troubleOf(error: unknown): string {
  return error instanceof HttpError ? sentence(error.message) : describe(error);
}

export function Chip({
  file,
  shelf,
  note,
}: {
  file: FileInfo;
  shelf: Pick<Shelf, "bytes">;
  note?: string;
}) {
  const [loaded, setLoaded] = useState<number>();
  const download = () => {
    if (loaded !== undefined) return;
    setLoaded(0);
    void shelf
      .bytes(file, setLoaded)
      .then((bytes) => save(bytes, file.name))
      .catch((error: unknown) => toast(troubleOf(error)))
      .finally(() => setLoaded(undefined));
  };
  const size = file.size > 0 ? sizeLabel(file.size) : "";
  return (
    <button class="file-chip" title={`Download ${file.name}`} onClick={download}>
      <Paperclip /> <b dir="auto">{file.name}</b>{" "}
      <small>{loaded === undefined ? (note ?? size) : `Downloading… ${sizeLabel(loaded)}`}</small>
    </button>
  );
}

/** It keeps asking while the bytes may yet come. */
function usePicture({ file, shelf }: Props): { url?: string; note?: string } {
  const [state, setState] = useState<{ url?: string; note?: string }>({});
  useEffect(() => {
    const ending = new AbortController();
    const atEnd = (task: () => void) => ending.signal.addEventListener("abort", task);
    const load = () =>
      void shelf.picture(file).then(
        (picture) => {
          if (ending.signal.aborted) return;
          const url = URL.createObjectURL(picture);
          atEnd(() => URL.revokeObjectURL(url));
          setState({ url });
        },
        (error: unknown) => {
          setState({ note: isPassing(error) ? "Not here yet" : "Not available" });
          if (isPassing(error)) setTimeout(() => ending.signal.aborted || load(), RETRY_MS);
        },
      );
    load();
    return () => ending.abort();
  }, []);
  return state;
}

function Picture(props: Props) {
  const { url, note } = usePicture(props);
  const [isBroken, setBroken] = useState(false);
  if (note ?? isBroken) return <Chip {...props} note={note} />;
  const { name, width, height } = props.file;
  // With its shape known beforehand, nothing moves when it arrives.
  const scale = Math.min(1, BOX_PX.width / width, BOX_PX.height / height);
  const shape =
    width && height ? { width: `${width * scale}px`, aspectRatio: `${width}/${height}` } : {};
  return (
    <button
      class="picture"
      style={shape}
      aria-label={`Picture: ${name}`}
      onClick={() => openDialog(<PictureDialog {...props} />)}
    >
      {url && <img src={url} alt="" draggable={false} onError={() => setBroken(true)} />}
    </button>
  );
}

function PictureDialog(props: Props) {
  const { url } = usePicture(props);
  return (
    <Dialog title="Picture">
      {url && <img class="whole-picture" src={url} alt={props.file.name} />}
      <Chip {...props} />
    </Dialog>
  );
}
