import {
  Bell,
  Ban,
  Keyboard,
  KeyRound,
  Lock,
  LogOut,
  Search,
  Server,
  SquarePen,
  SunMoon,
  TriangleAlert,
  User,
  UserPen,
  UserPlus,
} from "lucide-preact";
import { useEffect, useLayoutEffect, useRef } from "preact/hooks";
import { accounts, switchTo } from "../account/accounts";
import { INBOX_TABS, type InboxTab, type InboxView } from "../account/inbox";
import { profile } from "../account/names";
import { type Session, useSession } from "../account/session";
import { NotificationsDialog } from "../alerts/notifications-dialog";
import { Address, Avatar, IconButton, moveFocus } from "../ui/controls";
import { openDialog } from "../ui/dialog";
import { highlight } from "../ui/highlight";
import { Menu } from "../ui/menu";
import { AccountStatus, statusOf } from "./account-status";
import { BlocksDialog } from "./blocks-dialog";
import { HeldDialog } from "./held-dialog";
import { Entry } from "./inbox-entry";
import { LeftTyping } from "./left-typing";
import { NameDialog } from "./name-dialog";
import { NewConversationDialog } from "./new-conversation-dialog";
import { unreadConversations } from "./page-title";
import { PasswordDialog } from "./password-dialog";
import { RefusedDialog } from "./refused-dialog";
import { isBeingRead, navigate, route } from "./route";
import { useRowFocus } from "./row-focus";
import { ShortcutsDialog } from "./shortcuts";
import { signOut } from "./sign-out";
import { useSteadyOrder } from "./steady-order";
import { isDark, toggleTheme } from "./theme";
import { TokensDialog } from "./tokens-dialog";

const NOTHING: Readonly<Record<InboxTab, string>> = {
  All: "No conversations yet.",
  Unread: "Nothing is unread.",
  Mentions: "No unread mentions.",
  Archived: "Nothing is archived.",
  Browse: "No conversation is open to everyone in your organisation.",
};

function whyEmpty({ query, tab }: InboxView): string {
  if (!query) return NOTHING[tab];
  return tab === "All" || tab === "Browse"
    ? `Nothing matches “${query}”.`
    : `Nothing under ${tab} matches “${query}”. Choose All to search everything.`;
}

/** The arrow keys go from row to row, and Tab reaches the buttons. */
function moveInList(event: KeyboardEvent): void {
  if (!event.defaultPrevented) moveFocus(event, "ArrowUp", "ArrowDown", "input, a, li > button");
}

export function Sidebar() {
  const session = useSession();
  const { inbox } = session;
  const view = inbox.view.value;
  const held = session.held.withText.value.length;
  const refused = session.refused.all.value.length;
  const unread = [...inbox.unread.value].filter(
    (id) => !isBeingRead(id) && !session.errands.has("dismiss", id),
  ).length;
  useEffect(() => void (unreadConversations.value = unread), [unread]);
  const list = useRef<HTMLUListElement>(null);
  useLayoutEffect(() =>
    highlight(
      "in-inbox",
      list.current?.querySelectorAll(".title, .snippet") ?? [],
      view?.query ?? "",
    ),
  );
  const { entries: listed, ...steadying } = useSteadyOrder(view);
  const entries = listed.filter(({ id }) => !session.errands.has("dismiss", id));
  useRowFocus(
    list,
    entries.map(({ id }) => id),
  );
  const searching =
    view &&
    (view.query !== inbox.query.value.trim() || view.tab !== inbox.tab.value) &&
    !inbox.error.value;
  return (
    <nav class="sidebar" aria-label="Inbox">
      <div class="brand">
        <img src="/favicon.svg" alt="" width="24" height="24" />
        <b class="grow">Lattice</b>
        <IconButton
          icon={SquarePen}
          label="New conversation"
          shortcut="c"
          onClick={() => openDialog(<NewConversationDialog />)}
        />
      </div>
      <div class="inbox" onKeyDown={moveInList}>
        <div class="search" role="search">
          <Search />
          <input
            id="search"
            type="search"
            aria-label="Search"
            placeholder="Search"
            autocomplete="off"
            value={inbox.query.value}
            onInput={(event) => inbox.search(event.currentTarget.value)}
          />
        </div>
        <div class="inbox-tabs" role="group" aria-label="Show">
          {INBOX_TABS.map((tab) => (
            <button
              key={tab}
              aria-pressed={tab === inbox.tab.value}
              onClick={() => inbox.show(tab)}
            >
              {tab}
            </button>
          ))}
        </div>
        {searching && (
          <p class="searching late" role="status">
            Searching…
          </p>
        )}
        <ul ref={list} {...steadying}>
          {entries.map((entry) => (
            <Entry key={entry.id} entry={entry} query={view?.query ?? ""} />
          ))}
          {view?.more && (
            <li>
              <button class="button quiet" onClick={() => inbox.showMore()}>
                Show more
              </button>
            </li>
          )}
          {view?.entries.length === 0 && <li class="note">{whyEmpty(view)}</li>}
          {view?.partial && (
            <li class="note">
              Some conversations may be missing.{" "}
              {view.query
                ? "Your server is still indexing them, or has too little memory for them."
                : "Your server has too little memory for them, so tell its operator."}
            </li>
          )}
        </ul>
        {inbox.error.value && <p class="note">This list may be out of date. {inbox.error.value}</p>}
      </div>
      <LeftTyping except={session.address} />
      {!route.value.conversation && <WaitingTyping />}
      {(held > 0 || session.held.more.value) && (
        <button class="button held" onClick={() => openDialog(<HeldDialog />)}>
          <Server /> Held text ({held}
          {session.held.more.value && "+"})
        </button>
      )}
      {refused > 0 && (
        <button class="button unsaved" onClick={() => openDialog(<RefusedDialog />)}>
          <TriangleAlert /> Unsaved text ({refused})
        </button>
      )}
      <Account session={session} />
    </nav>
  );
}

/** The status, for when there is no title to show it under. */
function WaitingTyping() {
  const { place } = statusOf(useSession());
  return place === "saved" || place === "refused" ? null : (
    <p class="subline late">
      <AccountStatus />
    </p>
  );
}

function Account({ session }: { session: Session }) {
  const connected = session.connection.value === "connected";
  const use = (address: string) => {
    navigate({});
    switchTo(address);
  };
  const items = () => [
    { label: isDark() ? "Light theme" : "Dark theme", icon: SunMoon, run: toggleTheme },
    { label: "Notifications", icon: Bell, run: () => openDialog(<NotificationsDialog />) },
    { label: "Keyboard shortcuts", icon: Keyboard, run: () => openDialog(<ShortcutsDialog />) },
    { label: "Blocked invitations", icon: Ban, run: () => openDialog(<BlocksDialog />) },
    { label: "Tokens and sign-ins", icon: KeyRound, run: () => openDialog(<TokensDialog />) },
    profile.value?.managed === false && {
      label: "Change name",
      icon: UserPen,
      run: () => openDialog(<NameDialog />),
    },
    profile.value?.hasPassword !== false && {
      label: "Change password",
      icon: Lock,
      run: () => openDialog(<PasswordDialog />),
    },
    ...accounts.value.map(
      ({ address }) =>
        address !== session.address && {
          label: `Switch to ${address}`,
          icon: User,
          run: () => use(address),
        },
    ),
    { label: "Add another account", icon: UserPlus, run: () => use("") },
    { label: "Sign out", icon: LogOut, run: () => signOut(session) },
  ];
  return (
    <div class="account">
      <Avatar address={session.address} here={connected} />
      <span class="grow">
        <Address address={session.address} />
        {!connected && <small class="late">Reconnecting…</small>}
      </span>
      <Menu label="Account and settings" items={items} />
    </div>
  );
}
