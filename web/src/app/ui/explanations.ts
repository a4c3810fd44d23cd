// What people are told of a failure. A server's own words are for programs and operators, unless
// they answer something that the person asked for.
import { HttpError } from "../../client";

const PROTOCOL_TERMS = /\b(delta|frame|writer|base|entry|version)s?\b|\d{10}/i;

export function describe(error: unknown): string {
  if (error instanceof HttpError && error.status >= 500)
    return "Your server cannot answer just now. Try again in a moment.";
  if (error instanceof TypeError && /fetch|network|load failed/i.test(error.message))
    return "Your server cannot be reached.";
  return error instanceof Error ? sentence(error.message) : "Something went wrong.";
}

/** Whether the server may have done what was asked all the same. */
export function isUnanswered(error: unknown): boolean {
  return !(error instanceof HttpError) || error.status === 0 || error.status >= 500;
}

/** Whether the same call may succeed later. */
export function isPassing(error: unknown): boolean {
  return isUnanswered(error) || (error instanceof HttpError && error.status === 429);
}

export function explainRefusal(reason: string): string {
  return PROTOCOL_TERMS.test(reason)
    ? "It did not fit the conversation as its host has it."
    : sentence(reason);
}

export function sentence(text: string): string {
  // An address or a domain keeps its case.
  const capitalised = /^[a-z]+ /.test(text) ? text.charAt(0).toUpperCase() + text.slice(1) : text;
  return /[.!?]$|^$/.test(capitalised) ? capitalised : `${capitalised}.`;
}
