// Calls between processes: one JSON line [command, argument] on standard input, then one JSON line
// {result} on standard output. Lattice's Java processes speak the same.
import { createInterface } from "node:readline";

/** Answers calls until the caller goes away. */
export async function serve(commands) {
  console.log = console.error;
  for await (const line of createInterface({ input: process.stdin })) {
    const [command, argument] = JSON.parse(line);
    process.stdout.write(`${JSON.stringify({ result: await commands[command](argument) })}\n`);
  }
  process.exit();
}

/** A function that makes one call at a time to a child process. */
export function caller(child) {
  const lines = createInterface({ input: child.stdout })[Symbol.asyncIterator]();
  return async (command, argument = {}) => {
    child.stdin.write(`${JSON.stringify([command, argument])}\n`);
    const { done, value } = await lines.next();
    if (done) throw new Error(`a process ended during "${command}"`);
    return JSON.parse(value).result;
  };
}
