export class Listeners<Event = void> {
  private readonly all = new Set<(event: Event) => void>();

  /** Returns the function that ends the subscription. */
  subscribe(listener: (event: Event) => void): () => void {
    this.all.add(listener);
    return () => this.all.delete(listener);
  }

  notify(event: Event): void {
    for (const listener of this.all) listener(event);
  }
}
