/** Up to this many rows are all kept in the page, where find and screen readers reach them. */
const SHORT_LIST_ROWS = 100;
const OVERSCAN_PX = 600;
const END_PX = 4;

export interface RowRenderer<Row> {
  key(row: Row): number;
  estimateHeightPx(row: Row): number;
  /** Called when a row appears, and whenever the rows change. */
  render(row: Row, element: HTMLElement): void;
  remove(element: HTMLElement): void;
  /** A row that must stay in the page wherever it is, such as the one being edited. */
  pinnedKey(): number | undefined;
}

interface Anchor {
  readonly index: number;
  /** From the top of the viewport. */
  readonly topPx: number;
}

/**
 * Keeps only the rows near the viewport in the page, with spacers for the rest. A row's element is
 * never moved or rebuilt while it is needed, because that would end a selection or a composition.
 */
export class VirtualList<Row> {
  private rows: readonly Row[] = [];
  private readonly heights = new Map<number, number>();
  private readonly mounted = new Map<number, HTMLElement>();
  private readonly resizes = new ResizeObserver(() => this.resized());
  private readonly onScroll = () => this.schedule();
  private viewportTopPx: number | undefined;
  private spacers: HTMLElement[] = [];
  private range = [0, 0];
  private frame = 0;

  constructor(
    readonly scroller: HTMLElement,
    private readonly content: HTMLElement,
    private readonly renderer: RowRenderer<Row>,
  ) {
    scroller.addEventListener("scroll", this.onScroll);
    this.resizes.observe(scroller);
    this.resizes.observe(content);
  }

  get atEnd(): boolean {
    return this.belowPx < END_PX;
  }

  /** How much lies below the viewport. */
  get belowPx(): number {
    const { scrollHeight, scrollTop, clientHeight } = this.scroller;
    return scrollHeight - scrollTop - clientHeight;
  }

  setRows(rows: readonly Row[]): void {
    this.rows = rows;
    this.layOut(this.visibleAnchor(), true);
  }

  /** Scrolls to a row, unless its start is in view already. Returns its element. */
  reveal(key: number): HTMLElement | undefined {
    const index = this.indexOf(key);
    const { top, bottom, height } = this.scroller.getBoundingClientRect();
    const rowTop = this.mounted.get(key)?.getBoundingClientRect().top ?? -Infinity;
    if (index >= 0 && (rowTop < top || rowTop > bottom - 64))
      this.layOut({ index, topPx: height / 4 });
    return this.mounted.get(key);
  }

  scrollToEnd(): void {
    if (this.belowPx > OVERSCAN_PX) {
      this.layOut({ index: this.rows.length - 1, topPx: this.scroller.clientHeight });
    }
    this.scroller.scrollTop = this.scroller.scrollHeight;
  }

  destroy(): void {
    cancelAnimationFrame(this.frame);
    this.resizes.disconnect();
    this.scroller.removeEventListener("scroll", this.onScroll);
    this.rows = [];
    this.layOut(undefined, true);
  }

  /** A notice that appears above the list covers its top, instead of pushing its rows down. */
  private resized(): void {
    const { top } = this.scroller.getBoundingClientRect();
    const movedPx = top - (this.viewportTopPx ?? top);
    if (movedPx !== 0 && this.scroller.scrollTop > 0) this.scroller.scrollTop += movedPx;
    this.viewportTopPx = top;
    this.schedule();
  }

  private schedule(): void {
    this.frame ||= requestAnimationFrame(() => {
      this.frame = 0;
      if (this.rows.length > SHORT_LIST_ROWS)
        this.layOut(this.visibleAnchor() ?? this.estimatedAnchor());
    });
  }

  private indexOf(key: number): number {
    return this.rows.findIndex((row) => this.renderer.key(row) === key);
  }

  private heightOf(row: Row | undefined): number {
    if (!row) return 0;
    const key = this.renderer.key(row);
    const known = this.heights.get(key);
    const heightPx = known ?? this.renderer.estimateHeightPx(row);
    if (known === undefined) this.heights.set(key, heightPx);
    return heightPx;
  }

  /** Measures the mounted rows, and picks the first one in view. */
  private visibleAnchor(): Anchor | undefined {
    const viewport = this.scroller.getBoundingClientRect();
    const visible: { key: number; topPx: number }[] = [];
    for (const [key, element] of this.mounted) {
      const { top, bottom, height } = element.getBoundingClientRect();
      this.heights.set(key, height);
      if (bottom > viewport.top && top < viewport.bottom)
        visible.push({ key, topPx: top - viewport.top });
    }
    for (const { key, topPx } of visible.sort((a, b) => a.topPx - b.topPx)) {
      const index = this.indexOf(key);
      if (index >= 0) return { index, topPx };
    }
    return undefined;
  }

  /** After a jump into a spacer. */
  private estimatedAnchor(): Anchor {
    if (this.atEnd) return { index: this.rows.length - 1, topPx: 0 };
    let topPx =
      this.content.getBoundingClientRect().top - this.scroller.getBoundingClientRect().top;
    let index = 0;
    while (topPx < 0 && index < this.rows.length - 1) topPx += this.heightOf(this.rows[index++]);
    return { index, topPx };
  }

  private rangeAround({ index, topPx }: Anchor): [from: number, to: number] {
    const { rows } = this;
    if (rows.length <= SHORT_LIST_ROWS) return [0, rows.length];
    const viewportPx = this.scroller.clientHeight;
    let [from, to] = [index, index];
    let bottomPx = topPx;
    while (to < rows.length && bottomPx < viewportPx + OVERSCAN_PX)
      bottomPx += this.heightOf(rows[to++]);
    // Near the end of the list, the anchor will stand lower than was asked.
    let y = topPx + Math.max(0, viewportPx - bottomPx);
    while (from > 0 && y > -OVERSCAN_PX) y -= this.heightOf(rows[--from]);
    return [from, to];
  }

  /** Mounts the rows around the anchor, and scrolls so that it stands where it says. */
  private layOut(anchor: Anchor | undefined, rowsChanged = false): void {
    const { renderer, mounted } = this;
    const [from, to] = this.rangeAround(anchor ?? this.estimatedAnchor());
    if (rowsChanged || from !== this.range[0] || to !== this.range[1]) {
      this.range = [from, to];
      const pinned = renderer.pinnedKey();
      const wanted = new Map<number, { row: Row; gapPx: number }>();
      let gapPx = 0;
      this.rows.forEach((row, i) => {
        if ((i >= from && i < to) || renderer.key(row) === pinned) {
          wanted.set(renderer.key(row), { row, gapPx });
          gapPx = 0;
        } else {
          gapPx += this.heightOf(row);
        }
      });
      this.mount(wanted, gapPx, rowsChanged);
    }
    const row = anchor && this.rows[anchor.index];
    const element = row && mounted.get(renderer.key(row));
    if (!element) return;
    const topPx = element.getBoundingClientRect().top - this.scroller.getBoundingClientRect().top;
    if (Math.abs(topPx - anchor.topPx) >= 1) this.scroller.scrollTop += topPx - anchor.topPx;
  }

  private mount(
    wanted: Map<number, { row: Row; gapPx: number }>,
    lastGapPx: number,
    renderAll: boolean,
  ): void {
    const { renderer, mounted, content } = this;
    // The list must not shrink on the way, or a layout in between would clamp the scroll position.
    content.style.minHeight = `${content.offsetHeight}px`;
    for (const spacer of this.spacers) spacer.remove();
    this.spacers = [];
    for (const [key, element] of mounted) {
      if (wanted.has(key)) continue;
      mounted.delete(key);
      renderer.remove(element);
      element.remove();
    }
    let next = content.firstElementChild;
    for (const [key, { row, gapPx }] of wanted) {
      const known = mounted.get(key);
      const element = known ?? document.createElement("div");
      mounted.set(key, element);
      if (element === next) next = element.nextElementSibling;
      else content.insertBefore(element, next);
      if (gapPx > 0) element.before(this.spacer(gapPx));
      if (!known || renderAll) renderer.render(row, element);
    }
    if (lastGapPx > 0) content.append(this.spacer(lastGapPx));
    content.style.minHeight = "";
  }

  private spacer(heightPx: number): HTMLElement {
    const spacer = document.createElement("div");
    spacer.className = "spacer";
    spacer.style.height = `${heightPx}px`;
    this.spacers.push(spacer);
    return spacer;
  }
}
