// Ann's message has a password and a picture. She cuts the picture, erases the message, and pastes the picture into a new one.
// Her page shows it and says "Saved", but no server has its bytes, and nobody else can open it. With --control she only deletes the message.
import { chromium, fileSpan, using } from "../harness/pages.mjs";
import { control, run, show, sleep, until, within } from "../harness/rig.mjs";
import { must } from "../harness/situations.mjs";

await run(async (federation) => {
  const [ann, bob] = [await federation.account("ann", "alpha.test"), await federation.account("bob", "alpha.test")];
  const id = await ann.create("Hello", [bob]);
  const C = `conversations/${id}`;
  const span = await fileSpan(ann, id, "graph.png");
  const { message } = await must(ann, "POST", `${C}/messages`, { spans: [{ text: "the password is hunter2 " }, span] });
  return using(chromium(ann), async (page) => {
    await page.enter(id);
    await page.raw.locator("article .picture img").waitFor();
    await page.raw.locator("article").getByText("the password is hunter2").click();
    await page.keys("Control+End", "Shift+ArrowLeft", "Control+x");
    await until("the cut", async () => !(await ann.texts(id))[1].includes("\ufffc"));
    if (control) await must(ann, "DELETE", `${C}/messages/${message}?version=${(await must(ann, "GET", C)).version}`);
    else await must(ann, "POST", `${C}/erasure/messages`, { confirm: id, messages: [message] });
    await sleep(3000);
    await page.raw.locator("article.draft").getByRole("textbox").click();
    await page.type("The graph: ");
    await page.press("Control+v");
    await sleep(5000);
    // To paste no file at all would be honest too.
    if (!(await bob.texts(id)).at(-1).includes("\ufffc")) return;
    const get = async () => (await fetch(`${bob.urls[0]}/v1/${C}/files/${span.attributes.file}`, { headers: { Authorization: `Bearer ${bob.token}` } })).status;
    if (await within(20_000, async () => (await get()) === 200, 1000)) return;
    const width = await page.evaluate(`document.querySelector("article .picture img")?.naturalWidth`);
    return `Ann's page says ${show(await page.status())} and ${width ? "shows" : "lacks"} the picture; Bob gets ${await get()} for it`;
  });
}, 1);
