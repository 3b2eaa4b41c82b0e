// A tap can redraw the page, which puts another control under the finger: the next candidate, or the
// button that casts. The second half of a double tap is not meant for that.

// The most time and distance that common systems allow between the halves of a double tap or click.
// Not every phone's browser counts taps in an event's detail, so the page goes by these.
const doubleTapMs = 500;
const doubleTapPx = 40;

/** @type {{tap: MouseEvent, target: Node, isSpent?: boolean} | undefined} */
let last;

/** Drops a tap that closely follows one whose control has left the page, or that was spent. Other controls, such as a stepper's, take every tap. */
export function dropStrayTaps() {
  addEventListener("click", (tap) => {
    if (tap.detail === 0) return; // it is a key
    if (last && (last.isSpent || !last.target.isConnected) && isDouble(last.tap, tap)) {
      tap.preventDefault();
      tap.stopPropagation();
    } else {
      last = { tap, target: /** @type {Node} */ (tap.target) };
    }
  }, { capture: true });
}

/** Says that the last tap has begun some work, which the other half of a double tap must not repeat, undo or confirm. */
export function spendTap() {
  if (last) last.isSpent = true;
}

/**
 * @param {MouseEvent} first
 * @param {MouseEvent} second
 */
function isDouble(first, second) {
  return second.timeStamp - first.timeStamp < doubleTapMs && Math.hypot(second.clientX - first.clientX, second.clientY - first.clientY) < doubleTapPx;
}
