// The domain's nodes, remembered so that nothing but loading the page needs the one in its address.
import { HttpApi } from "../../client";

const NODES_KEY = "lattice.1.nodes";

let nodes = [
  ...new Set([
    location.origin,
    ...(JSON.parse(localStorage.getItem(NODES_KEY) ?? "[]") as string[]),
  ]),
];

/** The one that answered last comes first. */
export function knownNodes(): readonly string[] {
  return nodes;
}

export function rememberNodes(latest: readonly string[]): void {
  nodes = [...new Set([...latest, location.origin])];
  try {
    localStorage.setItem(NODES_KEY, JSON.stringify(nodes));
  } catch {
    // Storage is full. The next page learns them again.
  }
}

export function answers(node: string): Promise<boolean> {
  return new HttpApi(() => [node]).server().then(
    () => true,
    () => false,
  );
}
