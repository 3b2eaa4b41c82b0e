// A click is a press and a release on one control. A redraw between them would lose it, or give it to whatever takes that control's place.

// A release can go unseen, as when a menu opens.
const longestPressMs = 10_000;
// A phone sends the click a little after the finger has lifted.
const clickFollowsMs = 100;

let pressedUntil = 0;

/** @type {(type: string, ms: number) => void} */
const endsAfter = (type, ms) => addEventListener(type, () => (pressedUntil = Math.min(pressedUntil, performance.now() + ms)), { capture: true });

addEventListener("pointerdown", ({ button, target }) => {
  if (button === 0 && /** @type {Element} */ (target).closest("button, a, label, summary")) pressedUntil = performance.now() + longestPressMs;
}, { capture: true });
endsAfter("pointerup", clickFollowsMs);
endsAfter("pointercancel", 0);
endsAfter("click", 0);

/** Whatever draws the server's answer waits for this first. */
export async function released() {
  while (performance.now() < pressedUntil) await new Promise((resolve) => setTimeout(resolve, 20));
}
