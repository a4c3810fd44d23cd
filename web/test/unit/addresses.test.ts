import { expect, test } from "vitest";
import { parseAddresses } from "../../src/app/conversation/addresses";

test.each([
  ["Ann@A.example; bob@b.example.,", ["ann@a.example", "bob@b.example"]],
  ["Ann van Lee <ann@a.example>, <bob@b.example>", ["ann@a.example", "bob@b.example"]],
  ['"Lee, Ann" <ann@a.example>;"bob@x" <bob@b.example>', ["ann@a.example", "bob@b.example"]],
  ["ann@a.example Bob O'Neil <bob@b.example>", ["ann@a.example", "bob@b.example"]],
  ["Ann <ann@a.example> Bob<bob@b.example>", ["ann@a.example", "bob@b.example"]],
  ["ann@a.example <ann@a.example>", ["ann@a.example"]],
  ["", []],
])("%j names %j", (typed, addresses) => {
  expect(parseAddresses(typed)).toEqual({ addresses });
});

test.each([
  ["bob", "bob"],
  ["Carol carol@c.example", "Carol"],
  ["bob, Carol <carol@c.example>", "bob"],
  ["Bob <bob>", "bob"],
  ["bob@", "bob@"],
  ["Bob <bob@b.example", "Bob"],
])("%j names nobody, because of %j", (typed, word) => {
  const { addresses, error } = parseAddresses(typed);
  expect(addresses).toEqual([]);
  expect(error).toContain(`“${word}” is not an address`);
});
