const LABEL = "[a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?";
const DOMAIN = `(?=[^/]{1,253}(?:/|$))${LABEL}(?:\\.${LABEL})*`;
const ADDRESS = new RegExp(`^[a-z0-9][a-z0-9._+-]{0,63}@${DOMAIN}$`);
const CONVERSATION = new RegExp(`^${DOMAIN}/[\\w-][\\w.-]{0,127}$`);

export function isAddress(text: string): boolean {
  return ADDRESS.test(text);
}

export function isConversation(text: string): boolean {
  return CONVERSATION.test(text);
}

export function userOf(address: string): string {
  return address.slice(0, address.indexOf("@"));
}

export function domainOf(address: string): string {
  return address.slice(address.indexOf("@") + 1);
}

export function hostOf(conversation: string): string {
  return conversation.slice(0, conversation.indexOf("/"));
}
