import { BinaryReader } from "@bufbuild/protobuf/wire";

/** `Page.last` in export.proto. */
const LAST_FIELD = 6;

/** Whether an exported history reaches its last page. A proxy may end a broken one as if whole. */
export async function isWholeHistory(file: Blob): Promise<boolean> {
  const pages = new BinaryReader(new Uint8Array(await file.arrayBuffer()));
  try {
    while (!isLast(new BinaryReader(pages.bytes())));
    return true;
  } catch {
    return false; // It ends within a page, or between two.
  }
}

function isLast(page: BinaryReader): boolean {
  while (page.pos < page.len) {
    const [field, type] = page.tag();
    if (field === LAST_FIELD) return page.bool();
    page.skip(type);
  }
  return false;
}
