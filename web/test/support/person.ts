import axe from "axe-core";
import {
  type BrowserContext,
  type BrowserContextOptions,
  type Locator,
  type Page,
  type WebSocketRoute,
} from "playwright-core";
import { beforeEach, expect, inject, onTestFinished } from "vitest";
import { openContext } from "./browser";
import { askingToGather, frameOf, type ServerKind, withoutInboxNews } from "./fake-node";
import {
  ALICE,
  BOB,
  CAROL,
  credentialsOf,
  discardKeptText,
  homeOf,
  passwordOf,
} from "./federation";

// An earlier test's refused text would keep every page from saying "Saved".
beforeEach(async () => {
  await Promise.all([ALICE, BOB, CAROL].map(discardKeptText));
});

export interface Options extends BrowserContextOptions {
  /** Lets the test cut this person's sockets. */
  readonly cuttable?: boolean;
  readonly signedOut?: boolean;
  /** A folder from `newProfile`. Without one, the browser stores everything in memory. */
  readonly profile?: string;
}

/** Someone with a browser profile of their own. An error on any of their pages fails the test. */
export class Person {
  /** While false, a cuttable person's sockets carry nothing, and nobody is told. */
  linked = true;
  /** Makes a cuttable person's server seem past its capacity. */
  gatherMs = 0;
  /** While false, a cuttable person gets no inbox news. */
  hearsNews = true;
  private readonly sockets = new Set<WebSocketRoute>();
  private held: (() => void)[] | undefined;

  private constructor(
    readonly address: string,
    readonly context: BrowserContext,
    public page: Page,
  ) {}

  static async arrive(address: string, conversation = "", options: Options = {}): Promise<Person> {
    const [origin = ""] = homeOf(address).urls;
    const context = await openContext(options.profile, {
      baseURL: origin,
      viewport: { width: 1280, height: 800 },
      permissions: ["clipboard-read", "clipboard-write"],
      ...options,
    });
    context.setDefaultTimeout(inject("patienceMs"));
    const errors: string[] = [];
    context.on("weberror", (event) => errors.push(event.error().stack ?? ""));
    const person = new Person(address, context, await context.newPage());
    onTestFinished(async ({ task }) => {
      if (task.result?.state === "fail")
        await person.screenshot(`failed/${task.name} ${address}`).catch(() => undefined);
      await context.close();
      expect(errors).toEqual([]);
    });
    if (!options.signedOut) await person.restoreSignIn();
    if (options.cuttable) await person.interceptSockets();
    await person.page.goto(`/#/${conversation}`);
    if (conversation) await person.page.locator("article").first().waitFor();
    return person;
  }

  async signIn(address = this.address, password = passwordOf(address)): Promise<void> {
    await this.page.getByLabel("Name").fill(address);
    await this.page.getByLabel("Password").fill(password);
    await this.button("Sign in").click();
  }

  async newTab(conversation = ""): Promise<Page> {
    const page = await this.context.newPage();
    await page.goto(`/#/${conversation}`);
    return page;
  }

  button(name: string): Locator {
    return this.page.getByRole("button", { name, exact: true });
  }

  /** The nth message in the page, from 0. */
  message(index: number): Locator {
    return this.page.locator("article:not(.draft)").nth(index);
  }

  editor(index: number): Locator {
    return this.message(index).getByRole("textbox");
  }

  /** The id of the conversation that is open. */
  get conversation(): string {
    return new URL(this.page.url()).hash.slice(2);
  }

  get composer(): Locator {
    return this.page.getByRole("textbox", { name: "New message" });
  }

  /** Each message's text, with a line break between lines. */
  texts(): Promise<string[]> {
    return this.page
      .locator("article:not(.draft) .text")
      .evaluateAll((editors) =>
        editors.map((editor) => [...editor.children].map((line) => line.textContent).join("\n")),
      );
  }

  async sees(...texts: string[]): Promise<void> {
    await expect.poll(() => this.texts()).toEqual(texts);
  }

  async reads(text: string | RegExp): Promise<void> {
    await this.page.getByText(text).first().waitFor();
  }

  async hasStatus(label: string): Promise<void> {
    await expect
      .poll(async () => (await this.page.locator(".save-status").innerText()).trim())
      .toBe(label);
  }

  /** Waits until some words are inside the list's viewport. */
  async hasInView(text: string): Promise<void> {
    const inView = (element: Element) => {
      const [box, list] = [element, element.closest(".scroller")].map((it) =>
        it?.getBoundingClientRect(),
      );
      return box && list && box.bottom > list.top && box.top < list.bottom;
    };
    const found = this.page.locator(".scroller").getByText(text, { exact: true });
    await expect.poll(() => found.evaluate(inView)).toBe(true);
  }

  /** Waits until the focus is on something with this label, and this text. */
  async isAt(label: string, text?: string): Promise<void> {
    const focus = () => ({
      label: document.activeElement?.ariaLabel,
      text: document.activeElement?.textContent,
    });
    await expect
      .poll(() => this.page.evaluate(focus))
      .toMatchObject(text === undefined ? { label } : { label, text });
  }

  /** A line break in the text presses Enter. */
  async type(text: string): Promise<void> {
    await this.page.keyboard.type(text);
  }

  async press(...keys: string[]): Promise<void> {
    for (const key of keys) await this.page.keyboard.press(key);
  }

  /** Stops the clock by which the page times pauses, so much later than it stands. Timers still fire. */
  async holdClock(laterMs = 0): Promise<void> {
    await this.page.evaluate((ms) => {
      const nowMs = Math.ceil(performance.now()) + ms;
      performance.now = () => nowMs;
    }, laterMs);
  }

  /** Puts the caret after some words of a message, or selects them. */
  async point(index: number, words: string, how: "after" | "select" = "after"): Promise<void> {
    await this.editor(index).evaluate(
      async (editor, { words, how }) => {
        editor.focus({ preventScroll: true });
        // ProseMirror puts its own selection back just after it gains the focus.
        await new Promise((resolve) => setTimeout(resolve, 50));
        const start = editor.textContent.indexOf(words);
        const place = (offset: number): [Node, number] => {
          const walker = document.createTreeWalker(editor, NodeFilter.SHOW_TEXT);
          for (
            let node = walker.nextNode();
            node instanceof Text && start >= 0;
            node = walker.nextNode()
          ) {
            if (offset <= node.length) return [node, offset];
            offset -= node.length;
          }
          throw new Error(`The message does not say "${words}".`);
        };
        const end = place(start + words.length);
        const [node, offset] = place(start + 1);
        getSelection()?.setBaseAndExtent(
          ...(how === "select" ? ([node, offset - 1] as const) : end),
          ...end,
        );
        document.dispatchEvent(new Event("selectionchange"));
      },
      { words, how },
    );
  }

  /** The text of a line on the left and the right of where someone else's caret is drawn. */
  async aroundCaret(name?: string): Promise<string[] | undefined> {
    const caret = this.page.locator(name ? `.remote-caret[data-name="${name}"]` : ".remote-caret");
    return caret.evaluate((caret) => {
      const { x, y, width, height } = caret.getBoundingClientRect();
      const place = document.caretPositionFromPoint(x + width / 2, y + height / 2);
      const node = place?.offsetNode;
      const line = (node instanceof Element ? node : node?.parentElement)?.closest(".line");
      if (!place || !line) return undefined;
      const left = new Range();
      left.setStart(line, 0);
      left.setEnd(place.offsetNode, place.offset);
      return [left.toString(), line.textContent.slice(left.toString().length)];
    });
  }

  /** Clicks one of the buttons that show when the pointer is over a message. */
  async click(index: number, name: string): Promise<void> {
    await this.message(index).hover();
    await this.message(index).getByRole("button", { name }).click();
  }

  /** Chooses from a message's menu, or from a menu by its name. */
  async choose(menu: number | string, item: string): Promise<void> {
    await (typeof menu === "string"
      ? this.button(menu).click()
      : this.click(menu, "Message actions"));
    await this.page.getByRole("menuitem", { name: item }).click();
  }

  async paste(data: { "text/html"?: string; "text/plain": string }): Promise<void> {
    await this.page.evaluate((data) => navigator.clipboard.write([new ClipboardItem(data)]), data);
    await this.press("Control+v");
  }

  /** Gives a cuttable person a message as if from their server. */
  hear(kind: ServerKind): void {
    for (const socket of this.sockets) socket.send(Buffer.from(frameOf(kind)));
  }

  /** What a cuttable person's server sends waits, until the returned function is called. */
  holdIncoming(): () => void {
    const held: (() => void)[] = (this.held = []);
    return () => {
      this.held = undefined;
      for (const deliver of held) deliver();
    };
  }

  async screenshot(name: string): Promise<void> {
    await this.page.screenshot({
      path: `test-output/${name}.png`,
      caret: "initial",
    });
  }

  /** Takes a picture of the screen, and checks its accessibility. */
  async inspect(name: string): Promise<void> {
    await this.screenshot(name);
    await this.page.evaluate(axe.source);
    const { violations } = await this.page.evaluate<axe.AxeResults>("axe.run()");
    const problems = violations.flatMap(({ id, nodes }) =>
      nodes.map(({ html }) => `${name}: ${id}: ${html.slice(0, 120)}`),
    );
    expect.soft(problems).toEqual([]);
  }

  private async restoreSignIn(): Promise<void> {
    const accounts = JSON.stringify([await credentialsOf(this.address)]);
    await this.page.goto("/favicon.svg");
    await this.page.evaluate(
      (value) => localStorage.setItem("lattice.1.accounts", value),
      accounts,
    );
  }

  private async interceptSockets(): Promise<void> {
    await this.context.routeWebSocket(/./, (socket) => {
      this.sockets.add(socket);
      const server = socket.connectToServer();
      // A socket that has lost a message stays dead, as a real one would.
      let alive = true;
      socket.onMessage((message) => (alive &&= this.linked) && server.send(message));
      server.onMessage((message) => {
        const heard = this.hearsNews ? message : withoutInboxNews(message);
        const deliver = () =>
          (alive &&= this.linked) && socket.send(askingToGather(heard, this.gatherMs));
        if (this.held) this.held.push(deliver);
        else deliver();
      });
      socket.onClose(() => {
        this.sockets.delete(socket);
        if (alive && this.linked) void server.close();
      });
    });
  }
}
