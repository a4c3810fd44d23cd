// What befalls a page: a hidden tab, and a network that goes.
import { show } from "./rig.mjs";

/** A call that must succeed. */
export async function must(account, method, call, body) {
  const answer = await account.api(method, call, body);
  if (answer.status >= 300) throw new Error(`${method} ${call}: ${show(answer)}`);
  return answer;
}

export const textOf = (page, selector) => page.evaluate(`document.querySelector(${show(selector)})?.innerText ?? ""`);

/** As web/test/support/hiding.ts does it, since a headless tab is never hidden. */
export const setHidden = (page, value) =>
  page.evaluate(`Object.defineProperty(document, "hidden", { value: ${value}, configurable: true }); document.dispatchEvent(new Event("visibilitychange"))`);

/** Gives the page a network that can be cut. Call it before the app is loaded. */
export async function withNetwork({ raw }) {
  const context = raw.context();
  const sockets = new Set();
  let isUp = true;
  await context.routeWebSocket(/./, (near) => {
    if (!isUp) return near.close();
    sockets.add(near).add(near.connectToServer());
  });
  await context.route(/\/v1\//, (route) => (isUp ? route.continue() : route.abort()));
  return {
    cut: () => ((isUp = false), sockets.forEach((socket) => socket.close()), sockets.clear()),
    mend: () => void (isUp = true),
  };
}
