/** Up to this many rows are all kept in the page, where find and screen readers reach them. */
const SHORT_LIST_ROWS = 100;
const OVERSCAN_PX = 600;
const END_PX = 4;
const MAX_DRIFT_PX = 600;

export interface RowRenderer<Row> {
  key(row: Row): number;
  estimateHeightPx(row: Row): number;
  /** Called when a row appears, and whenever the rows change. */
  render(row: Row, element: HTMLElement): void;
  remove(element: HTMLElement): void;
  /** A row that must stay in the page wherever it is, such as the one being edited. */
  pinnedKey(): number | undefined;
  /** Called after scrolling or resizing, once the right rows are in the page. */
  moved(): void;
}

interface Anchor {
  readonly index: number;
  /** From the top of the viewport. */
  readonly topPx: number;
}

interface Mounted {
  readonly element: HTMLElement;
  /** -1 once its row has gone. */
  index: number;
}

/**
 * Keeps only the rows near the viewport in the page, with spacers for the rest. A row's element is
 * never moved or rebuilt while it is needed, because that would end a selection or a composition.
 */
export class VirtualList<Row> {
  private rows: readonly Row[] = [];
  /** By key: as last measured, or else as estimated. */
  private readonly knownHeightsPx = new Map<number, number>();
  /** The same by index, because scrolling adds them all up. */
  private heightsPx: number[] = [];
  private readonly mounted = new Map<number, Mounted>();
  private readonly resizes = new ResizeObserver(() => this.resized());
  private readonly onScroll = () => this.schedule();
  private viewportTopPx: number | undefined;
  /** By the index of the row that follows. */
  private readonly spacers = new Map<number, HTMLElement>();
  private range: [from: number, to: number] = [0, 0];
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
    const { renderer, mounted, knownHeightsPx } = this;
    this.rows = rows;
    for (const entry of mounted.values()) entry.index = -1;
    this.heightsPx = rows.map((row, index) => {
      const key = renderer.key(row);
      const entry = mounted.get(key);
      if (entry) entry.index = index;
      const knownPx = knownHeightsPx.get(key);
      const heightPx = knownPx ?? renderer.estimateHeightPx(row);
      if (knownPx === undefined) knownHeightsPx.set(key, heightPx);
      return heightPx;
    });
    this.layOut(this.measure()[0], true);
  }

  /** The indexes of the rows in view, in order. */
  inView(): number[] {
    return this.measure().map(({ index }) => index);
  }

  /** Scrolls to a row, unless its start is in view already. Returns its element. */
  reveal(key: number): HTMLElement | undefined {
    const index = this.rows.findIndex((row) => this.renderer.key(row) === key);
    const { top, bottom, height } = this.scroller.getBoundingClientRect();
    const rowTop = this.mounted.get(key)?.element.getBoundingClientRect().top ?? -Infinity;
    if (index >= 0 && (rowTop < top || rowTop > bottom - 64))
      this.layOut({ index, topPx: height / 4 });
    return this.mounted.get(key)?.element;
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
    this.setRows([]);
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
        this.layOut(this.measure()[0] ?? this.estimatedAnchor());
      this.renderer.moved();
    });
  }

  /** Notes the mounted rows' heights. Returns those in view, in order. */
  private measure(): Anchor[] {
    const viewport = this.scroller.getBoundingClientRect();
    const visible: Anchor[] = [];
    for (const [key, { element, index }] of this.mounted) {
      if (index < 0) continue;
      const { top, bottom, height } = element.getBoundingClientRect();
      this.knownHeightsPx.set(key, height);
      this.heightsPx[index] = height;
      if (bottom > viewport.top && top < viewport.bottom)
        visible.push({ index, topPx: top - viewport.top });
    }
    return visible.sort((a, b) => a.index - b.index);
  }

  /** After a jump into a spacer. */
  private estimatedAnchor(): Anchor {
    if (this.atEnd) return { index: this.rows.length - 1, topPx: 0 };
    let topPx =
      this.content.getBoundingClientRect().top - this.scroller.getBoundingClientRect().top;
    let index = 0;
    while (topPx < 0 && index < this.rows.length - 1) topPx += this.heightsPx[index++] ?? 0;
    return { index, topPx };
  }

  private rangeAround({ index, topPx }: Anchor): [from: number, to: number] {
    const { rows } = this;
    if (rows.length <= SHORT_LIST_ROWS) return [0, rows.length];
    const viewportPx = this.scroller.clientHeight;
    let [from, to] = [index, index];
    let bottomPx = topPx;
    while (to < rows.length && bottomPx < viewportPx + OVERSCAN_PX)
      bottomPx += this.heightsPx[to++] ?? 0;
    // Near the end of the list, the anchor will stand lower than was asked.
    let y = topPx + Math.max(0, viewportPx - bottomPx);
    while (from > 0 && y > -OVERSCAN_PX) y -= this.heightsPx[--from] ?? 0;
    return [from, to];
  }

  /** Mounts the rows around the anchor, and scrolls so that it stands where it says. */
  private layOut(anchor: Anchor | undefined, rowsChanged = false): void {
    const { renderer, mounted } = this;
    const [from, to] = this.rangeAround(anchor ?? this.estimatedAnchor());
    const row = anchor && this.rows[anchor.index];
    const anchorElement = () => row && mounted.get(renderer.key(row))?.element;
    if (rowsChanged || from !== this.range[0] || to !== this.range[1]) {
      this.range = [from, to];
      const pinnedKey = renderer.pinnedKey();
      const pinned = pinnedKey === undefined ? -1 : (mounted.get(pinnedKey)?.index ?? -1);
      const wanted = new Set(Array.from({ length: to - from }, (_, i) => from + i));
      if (pinned >= 0) wanted.add(pinned);
      this.keepingOffset(anchorElement(), () => this.mount(wanted, rowsChanged));
    }
    const element = anchorElement();
    if (!element || !anchor) return;
    const topPx = element.getBoundingClientRect().top - this.scroller.getBoundingClientRect().top;
    if (Math.abs(topPx - anchor.topPx) >= 1) this.scroller.scrollTop += topPx - anchor.topPx;
  }

  /**
   * A row is rarely as tall as was estimated. The spacer above takes up the difference while that is
   * small: moving the other rows instead would paint them all again, and interrupt a smooth scroll.
   */
  private keepingOffset(element: HTMLElement | undefined, mount: () => void): void {
    const beforePx = element?.offsetTop ?? 0;
    mount();
    const spacer = this.spacers.get(this.range[0]);
    if (!element || !spacer) return;
    const [heightPx, driftPx] = [spacer.offsetHeight, beforePx - element.offsetTop];
    if (Math.abs(driftPx) < Math.min(MAX_DRIFT_PX, heightPx / 4))
      spacer.style.height = `${heightPx + driftPx}px`;
  }

  private mount(wanted: ReadonlySet<number>, renderAll: boolean): void {
    const { renderer, mounted, content, rows } = this;
    // The list must not shrink on the way, or a layout in between would clamp the scroll position.
    content.style.minHeight = `${content.offsetHeight}px`;
    for (const spacer of this.spacers.values()) spacer.remove();
    this.spacers.clear();
    for (const [key, { element, index }] of mounted) {
      if (wanted.has(index)) continue;
      mounted.delete(key);
      renderer.remove(element);
      element.remove();
    }
    let next = content.firstElementChild;
    let placed = 0;
    for (const index of [...wanted].sort((a, b) => a - b)) {
      const row = rows[index];
      if (!row) continue;
      const known = mounted.get(renderer.key(row))?.element;
      const element = known ?? document.createElement("div");
      mounted.set(renderer.key(row), { element, index });
      if (element === next) next = element.nextElementSibling;
      else content.insertBefore(element, next);
      if (placed < index) element.before(this.spacer(placed, index));
      placed = index + 1;
      if (!known || renderAll) renderer.render(row, element);
    }
    if (placed < rows.length) content.append(this.spacer(placed, rows.length));
    content.style.minHeight = "";
  }

  /** Stands in for the rows from one index up to another. */
  private spacer(from: number, to: number): HTMLElement {
    let heightPx = 0;
    for (let index = from; index < to; index++) heightPx += this.heightsPx[index] ?? 0;
    const spacer = document.createElement("div");
    spacer.className = "spacer";
    spacer.style.height = `${heightPx}px`;
    this.spacers.set(to, spacer);
    return spacer;
  }
}
