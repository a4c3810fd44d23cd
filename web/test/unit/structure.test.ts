import { resolve } from "node:path";
import ts from "typescript";
import { expect, test } from "vitest";

const SOURCES = resolve(import.meta.dirname, "../../src");
const RESOLUTION = { moduleResolution: ts.ModuleResolutionKind.Bundler, jsx: ts.JsxEmit.Preserve };

function importsOf(file: string): string[] {
  return ts
    .preProcessFile(ts.sys.readFile(file) ?? "")
    .importedFiles.flatMap(
      ({ fileName }) =>
        ts.resolveModuleName(fileName, file, RESOLUTION, ts.sys).resolvedModule?.resolvedFileName ??
        [],
    )
    .filter((imported) => imported.startsWith(SOURCES));
}

test("no file imports itself by way of others, not even for a type", () => {
  const circles: string[] = [];
  const seen = new Set<string>();
  const visit = (file: string, path: readonly string[]) => {
    if (path.includes(file)) circles.push([...path.slice(path.indexOf(file)), file].join(" > "));
    if (seen.has(file)) return;
    seen.add(file);
    for (const imported of importsOf(file)) visit(imported, [...path, file]);
  };
  for (const file of ts.sys.readDirectory(SOURCES, [".ts", ".tsx"])) visit(file, []);

  expect(importsOf(resolve(SOURCES, "app/conversation/stage.ts"))).not.toEqual([]);
  expect(circles).toEqual([]);
});
