// Notes in `drawnMillis` when each further letter of a message had been drawn. Returns false until
// the message is there.
(selector, letter) => {
  if (!document.querySelector(selector)) return false;
  window.drawnMillis = [];
  const count = () => (document.querySelector(selector)?.textContent.split(letter).length ?? 1) - 1;

  // The app may change the page inside a frame's callback, and asking for a frame would then give
  // the next. A resize is reported in the first frame that shows it, just before that is painted.
  const mark = document.documentElement.appendChild(document.createElement("div"));
  mark.style.cssText = "position: fixed; height: 1px; width: 0";
  new MutationObserver(() => (mark.style.width = `${count() % 1000}px`)).observe(document.body, {
    subtree: true,
    childList: true,
    characterData: true,
  });
  const painted = new MessageChannel();
  new ResizeObserver(() => painted.port2.postMessage(count())).observe(mark);
  painted.port1.onmessage = ({ data: letters }) => {
    while (drawnMillis.length < letters) drawnMillis.push(Date.now());
  };
  return true;
}
