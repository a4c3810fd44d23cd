// What is typed or pasted keeps its characters and its meaning.
import { expect, test } from "vitest";
import { bobComposes, linesOn, markup } from "../support/markup";
import { neighbours } from "../support/neighbours";

const TYPED: [typed: string, stored?: string][] = [
  ["Call `handlers[name](event)` now", "Call {code:handlers[name](event)} now"],
  ["Set _private_var, not _this_.", "Set _private_var, not {italic:this}."],
  ["arr[0](x) and on[name](event.data) and [a](b)"],
  ["count(*) and count(*)"],
  ["rm *.c,*.h src/*/x/*"],
  ["длина*ширина*высота"],
  ["a *b `c*d` e", "a *b {code:c*d} e"],
  ["这是**重点**", "这是{bold:重点}"],
  ["int *a,*b; char **c,**d; f(*args,**kw) g(x, *args,**kw)"],
  ["grep '.*foo.*' -name '*bar*' logs-*-prod-* q=*:*"],
  ["OnCalendar=*-*-* C:\\*\\logs\\*.txt"],
  ["at *-*-* in *-prod-* or *a*b"],
  ["(*a*), *b.* **c *d***", "({italic:a}), {italic:b.} {bold:c }{bold italic:d}"],
  ["rm *2024*.log *test*/a *b*.1"],
  ["char *p = (char*)x; int (*fp)(int*); (*p)*(*q) c **d = (c**)e"],
  ["*a*. b *c*... *3*/5 *d e*/f", "{italic:a}. b {italic:c}... {italic:3}/5 {italic:d e}/f"],
  ["*a*/*b* **c**.d", "*a*/*b* {bold:c}.d"],
  ["ls *1*.* *2*.{a,b} *v1*/2 *src*/*.c *3*/* *tmp*/"],
  ["**a *b*.**", "{bold:a }{bold italic:b}{bold:.}"],
  ["*a (b)* *1) c* *d :( e*", "{italic:a (b)} {italic:1) c} {italic:d :( e}"],
  ["好，*重点*是", "好，{italic:重点}是"],
];

test("Markdown rules leave typed code alone", async () => {
  const { bob, conversation } = await bobComposes();
  for (const [typed] of TYPED) {
    await bob.type(typed);
    await bob.press("Control+Enter");
  }
  await expect
    .poll(() => TYPED.map((_, index) => markup(conversation, index)))
    .toEqual(TYPED.map(([typed, stored]) => stored ?? typed));
});

test.each([
  ["a **b**", "Control+z", "a **b**!"],
  ["a https://example.org ", "Backspace", "a https://example.org !"],
  ["a\n- ", "Control+z", "a\n- !"],
])("taking back the rule of %j with %s leaves all that was typed", async (typed, key, expected) => {
  const { bob, stored } = await bobComposes();
  await bob.type(typed);
  await bob.press(key, "!");
  await expect.poll(stored).toBe(expected);
});

test("a wildcard's ending takes back only the rule, and only straight after it", async () => {
  const { bob, stored } = await bobComposes();
  await bob.type("a *b*.");
  await bob.press("Backspace", "c");
  await expect.poll(stored).toBe("a {italic:b}c");
  await bob.press("Control+a", "Backspace");
  await bob.type("a *b*.");
  await bob.press("Control+z", "Control+z", "c");
  await expect.poll(stored).toBe("a *b*c");
  await bob.type(" *d*.");
  await bob.press("Home", "e");
  await expect.poll(stored).toBe("ea *b*c {italic:d}.");
});

test("a line takes one Markdown mark, and what follows stays as typed", async () => {
  const { bob } = await bobComposes();
  await bob.type("# 1. Plan\n* * * * * run\n- again\n- [x] done\n> 5 nodes");
  await expect
    .poll(() => linesOn(bob))
    .toEqual([
      "h1 1. Plan",
      "bullet * * * * run",
      "bullet again",
      "check+ done",
      "check > 5 nodes",
    ]);
});

test("a Markdown mark changes a heading's level", async () => {
  const { bob } = await bobComposes();
  await bob.press("Control+Alt+1");
  await expect.poll(() => bob.page.locator(".line[data-line=h1]").count()).toBe(1);
  await bob.type("## # of nodes");
  await expect.poll(() => linesOn(bob)).toEqual(["h2 # of nodes"]);
});

test("a dash where a long paragraph wraps early starts no list", async () => {
  const [start, rest] = [`${"word ".repeat(399)}edge `, `next ${"more ".repeat(3000)}`];
  const { bob, message } = await neighbours(start + rest);
  await bob.point(0, "next");
  await bob.press("Home");
  await bob.type("- !");
  await expect
    .poll(() => message.text.slice(start.length - 5, start.length + 7))
    .toBe("edge - !next");
});

test("an address that is cut and pasted keeps its line's end, its tick and its space", async () => {
  const { bob } = await bobComposes();
  const address = `${new URL(bob.page.url()).origin}/graph`;
  const shows = (...lines: string[]) => expect.poll(() => linesOn(bob)).toEqual(lines);
  await bob.type(`${address} `);
  await bob.press("Control+a", "Control+x", "Control+v");
  await shows(`${address} `);
  await bob.press("Backspace", "Enter", "Control+a", "Control+x", "Control+v");
  await shows(address, "");
  await bob.press("Control+a", "Backspace");
  await bob.type(`[x] ${address}`);
  await bob.press("Control+a", "Control+c", "Control+End", "Enter", "Enter", "Control+v");
  await shows(`check+ ${address}`, `check+ ${address}`);
});

test("a line of code that is copied keeps the styles of its words", async () => {
  const { bob, conversation } = await bobComposes();
  await bob.type("``` a ");
  await bob.press("Control+b", "b", "Control+a", "Control+c", "Control+Enter", "Control+v");
  await expect.poll(() => markup(conversation, 1)).toBe("{code:\n}a {bold:b}");
});

test("a paste that comes with a move of the caret, as a middle click's does, spares what was selected", async () => {
  const { bob, becomes } = await neighbours("one two");
  await bob.point(0, "one", "select");
  await bob.editor(0).evaluate((editor) => {
    getSelection()?.collapse(editor.firstChild, 1);
    const clipboardData = new DataTransfer();
    clipboardData.setData("text/plain", "!");
    editor.dispatchEvent(new ClipboardEvent("paste", { clipboardData, cancelable: true }));
  });
  await becomes("one two!");
});

test.each(["Delete", "Control+x"])(
  "%s joins lines from where a long one wraps early",
  async (key) => {
    const [start, rest] = [`${"word ".repeat(399)}edge `, `next ${"more ".repeat(3000)}`];
    const { bob, message } = await neighbours(`${start}${rest}\nend`);
    await bob.point(0, "next");
    await bob.press("Home", "Shift+Control+End", "Shift+ArrowLeft", key);
    await expect.poll(() => message.text.slice(start.length - 5, start.length + 5)).toBe("edge d");
  },
);

const wordItem = (mark: string, text: string) =>
  `<p style='mso-list:l0 level1 lfo1'><span style='mso-list:Ignore'>${mark}<span>&nbsp;</span></span>${text}</p>`;
const inCell = (html: string) => `<table><tr><td>a<td>${html}<td>z</table>`;

/** As Chromium copies the children of a grid or a row of code that holds the whole selection. */
const boxes = (...all: string[]) =>
  all.map((html) => `<span style="white-space:pre">${html}</span>`).join("");

const prose = (...all: string[]) => boxes(...all).replaceAll("space:pre", "space:normal");

const PASTED: [html: string, lines: string[], text?: string][] = [
  // As Firefox copies them, with nothing of what the page's style sheets say.
  ["<div class=log>  a  b\n\n  <b>c</b>\td</div>", ["  a  b", "", "  c\td"], "  a  b\n\n  c\td"],
  ["<pre><i class=line>a</i><i class=line>  b</i></pre>", ["code a", "code   b"], "a\r\n  b"],
  ["<table><tr><td>1<td>a:<tr><td>2<td>  b</table>", ["1 | a:", "2 |   b"], "1\ta:\n2\t  b"],
  ["<p>a\n  b</p><ul>\n  <li>\n    c</ul>", ["a b", "bullet c"], "a b\n\n    c"],
  [boxes("<i>a</i><i> b</i>", " ", "", "<i>  c</i>"), ["a b", " ", "  c"], "a b\r\n \r\n  c"],
  [boxes("cd a", "ls"), ["cd a", "ls"], "cd a\nls"],
  [boxes("a", " b ").replaceAll("<span", "<span class=line"), ["a", " b "], "a\n b "],
  [boxes("echo ", "'a b'"), ["echo 'a b'"], "echo \n'a b'"],
  [boxes("f", "(", "'a b'", ")"), ["f('a b')"], "f\n(\n'a b'\n)"],
  [boxes("a b", "<i>c d</i>"), ["a bc d"], "a bc d"],
  [boxes("pwd", "ls", "./run"), ["pwd", "ls", "./run"], "pwd\nls\n./run"],
  [`${boxes("a b")}<br>${boxes("c d")}`, ["a b", "c d"], "a b\nc d"],
  [boxes("a b", "<br>", "c d"), ["a b", "c d"], "a b\nc d"],
  [boxes("a b", "<br>c d"), ["a b", "c d"], "a b\nc d"],
  [boxes("a b", "<br>", "c d", "e f"), ["a b", "", "c d", "e f"], "a b\n\nc d\ne f"],
  [boxes("fmt.", "Println", "(", "x"), ["fmt.Println(x"], "fmt.\nPrintln\n(\nx"],
  [prose("Stop it.", "Wait", "5", "%"), ["Stop it. Wait 5%"], "Stop it.\nWait\n5\n%"],
  [prose("db-", "prod", "-7"), ["db-prod-7"], "db-\nprod\n-7"],
  [prose("今日は", "東京", "に行く"), ["今日は東京に行く"], "今日は\n東京\nに行く"],
  ["<p>5 m<sup>2</sup> of H<sub>2</sub>O</p>", ["5 m² of H₂O"], "5 m\n2\n of H\n2\nO"],
  [prose("pro", "duct"), ["product"], "product"],
  [boxes("a b", "<br><br>c d"), ["a b", "", "c d"], "a b\n\nc d"],
  [boxes("a b", "<i><br></i>c d"), ["a b", "c d"], "a b\nc d"],
  [prose("12", "34").replaceAll("white", "display:table-cell;white"), ["12 34"]],
  ['a<p style="visibility:hidden">x<b>x<i style="visibility:visible">b</i></b></p>', ["a", "b"]],
  // The plain text of mail may be wrapped, and that of a flex row has a line for each box.
  ["<p>a b</p>", ["a b"], "a\nb"],
  ["<p class=row><i>a</i> <i>b</i><i class=inline>c</i></p>", ["a b c"], "a\nb\nc"],
  ["<p><i class=d-block>a</i><i class='x md:block'>b</i>c</p>", ["a", "b", "c"], "abc"],
  ["<p>a<i class=print:block>b</i><i class=2xl:block>c</i></p>", ["abc"], "abc"],
  ["<p><i class='block sm:inline'>a</i><i class=wp-block>b</i></p>", ["ab"], "ab"],
  ["<p><i class=inline-block>a</i><i>.b</i></p>", ["a.b"], "a\n.b"],
  [
    "<p><kbd>cd /tmp/</kbd><!-- --><kbd>./run x</kbd></p>",
    ["cd /tmp/ ./run x"],
    "cd /tmp/\n./run x",
  ],
  [
    "<p>see (<i>the docs</i>), then go</p>",
    ["see (the docs), then go"],
    "see (\nthe docs\n), then go",
  ],
  ["<p>in pro<mark>duct</mark>ion</p>", ["in production"], "in pro\nduct\nion"],
  [inCell("<i class=step>b</i><i class=step>c</i>"), ["a | b c | z"], "a\t\nb\nc\n\tz"],
  ["<dl><dt>a<dd>\n    b</dl>", ["a", "b"], "a\n    b"],
  ["<p>a<br><input type=checkbox>\nb</p>", ["a", "☐ b"], "a\nb"],
  ["<p><q>a</q></p><div class=log>b\nc</div>", ["a", "b", "c"], '"a"\n\nb\nc'],
  ['<div><p style="display:flex;gap:1em"><b>a</b><b>b</b></p></div>', ["a b"], "a\nb"],
  [
    "<table><tr><td rowspan=3>a<td rowspan=2>b<td>c<tr><td>d<tr><td>e<td>f</table>",
    ["a | b | c", "| | d", "| e | f"],
  ],
  [
    inCell("<ul><li><input type=checkbox checked>b<li><input type=checkbox>c</ul>"),
    ["a | ☑ b ☐ c | z"],
  ],
  [inCell("<input type=checkbox checked>"), ["a | ☑ | z"]],
  [inCell("<ol start=3><li>b<li>c</ol>"), ["a | 3. b 4. c | z"]],
  [inCell("<pre>cd old\nrm -rf *\n</pre>"), ["a | cd old ⏎ rm -rf * | z"]],
  [
    wordItem("4.2", "a") + wordItem("c)", "b") + wordItem("(7)", "c"),
    ["4.2 a", "c) b", "number@7 c"],
  ],
  ["5 <span style='font-family:Symbol'>m</span>g", ["5 µg"]],
  ['<font face=symbol>a \uf0b3 <b>b</b> <i style="font-family:Arial">b</i></font>', ["α ≥ β b"]],
  ['<style>.x{font-family:"Wingdings"}</style>Done <b class=x>ü</b>', ["Done ✓"]],
  ["<p style=\"font-family:'Segoe UI Symbol',Symbol\">mg</p>", ["mg"]],
  ["<ol type=a><li>one<li value=27>two</ol>", ["a. one", "aa. two"]],
  [
    "<ol type=I start=4><li>\n<p>a</p><p>b</p><ol><li>c</ol><li value=1999>d</ol>",
    ["IV. a", ">1 b", "number>1 c", "MCMXCIX. d"],
  ],
  ['<ol><li>a<ol><li style="list-style-type:lower-roman">b</ol></ol>', ["number a", ">1 i. b"]],
  [inCell('<ol style="list-style:upper-alpha"><li>b<li>c</ol>'), ["a | A. b B. c | z"]],
  ['<p style="display:flex;gap:1em"><b>db1</b><b>12</b>3<!-- -->4</p>', ["db1 12 34"]],
  ['<p style="display:flex;gap:var(--gap)"><b>1</b><b>2</b></p>', ["1 2"]],
  ['<p style="display:flex;justify-content:space-between"><b>1</b><b>2</b></p>', ["1 2"]],
  [
    '<p style="display:flex"><b style="flex:1">1</b><b>2</b><b style="margin-left:auto">3</b></p>',
    ["1 2 3"],
  ],
  ['<p style="display:flex"><b style="margin:0">12</b><b>.50</b> <b>each</b></p>', ["12.50 each"]],
  [
    '<p style="display:flex">db-<mark style="padding:2px">prod</mark>-7 max_<wbr>wal</p>',
    ["db-prod-7 max_wal"],
  ],
  ['<p style="display:flex"><b style="padding-inline:16px">12</b><b>3</b></p>', ["12 3"]],
  [
    '<p style="display:flex"><b>1</b><i style="flex:1"></i><b>2</b><svg></svg><b>3</b></p>',
    ["1 2 3"],
  ],
  ['<p style="display:flex">12<b style="margin-left:auto">3</b></p>', ["12 3"]],
  [
    '<p style="display:flex;white-space:pre-wrap"><b style="width:9em">12</b><b>3</b></p>',
    ["12 3"],
  ],
  ['<code style="display:inline-flex;gap:1px"><b>db</b><b>.drop</b></code>', ["db.drop"]],
  [
    '(<i style="display:inline-flex;gap:4px"><svg><title>Icon</title></svg>docs<b hidden>new</b></i>)',
    ["(docs)"],
  ],
  ['(<i style="display:inline-grid"> <b>a</b><b>b</b> </i>)', ["(a b)"]],
  ['<p style="display:flex;flex-flow:column"><b>a</b><b>b</b></p>', ["a", "b"]],
  [
    '<pre style="display:grid"><b>cd</b><b>ls</b>\n<b>rm</b></pre>',
    ["code cd", "code ls", "code rm"],
  ],
  ['<pre style="display:flex"><b>f</b><b>(x)</b> <b>y</b></pre>', ["code f(x) y"]],
  ["<p role=heading aria-level=2>a</p>", ["h2 a"]],
  ["2<sup>k</sup>n e<sup>1.5</sup>2 2<sup>k</sup> n", ["2^(k)n e^(1.5)2 2^k n"]],
];

test("pasted tables, lists and formulas keep their meaning", async () => {
  const { bob, conversation } = await bobComposes();
  // As a program puts it on the clipboard. The browser's own clipboard API would rewrite it.
  const paste = async (html: string, text = "") => {
    await bob.page.evaluate(
      ({ html, text }) => {
        const clipboardData = new DataTransfer();
        clipboardData.setData("text/html", html);
        clipboardData.setData("text/plain", text);
        document.activeElement?.dispatchEvent(
          new ClipboardEvent("paste", { clipboardData, bubbles: true, cancelable: true }),
        );
      },
      { html, text },
    );
    await bob.press("Control+Enter");
  };
  for (const [index, [html, lines, text]] of PASTED.entries()) {
    await paste(html, text);
    expect.soft(await linesOn(bob, index), html).toEqual(lines);
  }

  const [whole, short] = ["https://example.org/a/long/path", "https://example.org/a/lo…"];
  await paste(`<a href="${whole}">${short}</a>`, short);
  await paste(
    "<style><!--.xl65 {text-decoration:line-through}--></style><table><tr><td class=xl65>a<td>b</table>",
  );
  await expect
    .poll(() => [0, 1].map((it) => markup(conversation, PASTED.length + it)))
    .toEqual([`{link=${whole}:${short}}`, "{strike:a} | b"]);
});
