/** Never changed in place, so items share them. In a patch, an empty value removes the key. */
export type Attributes = ReadonlyMap<string, string>;

export const NO_ATTRIBUTES: Attributes = new Map();

export function attributesOf(record: Readonly<Record<string, string>>): Attributes {
  return new Map(Object.entries(record));
}

export function sameAttributes(a: Attributes, b: Attributes): boolean {
  if (a === b) return true;
  if (a.size !== b.size) return false;
  for (const [key, value] of a) if (b.get(key) !== value) return false;
  return true;
}

export function patched(attributes: Attributes, patch: Attributes): Attributes {
  const result = new Map(attributes);
  for (const [key, value] of patch) {
    if (value === "") result.delete(key);
    else result.set(key, value);
  }
  return result.size === 0 ? NO_ATTRIBUTES : result;
}

/** The patch that turns `from` into `to`. */
export function difference(from: Attributes, to: Attributes): Attributes {
  const patch = new Map<string, string>();
  for (const key of from.keys()) if (!to.has(key)) patch.set(key, "");
  for (const [key, value] of to) if (from.get(key) !== value) patch.set(key, value);
  return patch;
}

/** Like `patched` with a fixed patch, but items that shared their attributes go on sharing them. */
export function patcher(patch: Attributes): (attributes: Attributes) => Attributes {
  const results = new Map<Attributes, Attributes>();
  return (attributes) => {
    const result = results.get(attributes) ?? patched(attributes, patch);
    results.set(attributes, result);
    return result;
  };
}
