import { effect, signal } from "@preact/signals";

export const openTitle = signal<string | undefined>(undefined);
export const unreadConversations = signal(0);

effect(() => {
  const count =
    unreadConversations.value > 0
      ? `(${unreadConversations.value > 999 ? "999+" : unreadConversations.value}) `
      : "";
  document.title = `${count}${openTitle.value ? `${openTitle.value} – ` : ""}Lattice`;
});
