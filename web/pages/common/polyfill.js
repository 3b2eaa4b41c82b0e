// What the oldest browsers that docs/voters.md names lack, of all that the pages call. The build puts this first in every script.

const signals = /** @type {any} */ (AbortSignal.prototype);

if (!("reason" in signals)) {
  const { abort } = AbortController.prototype;
  AbortController.prototype.abort = function (reason = new DOMException("The operation was aborted.", "AbortError")) {
    if (!this.signal.aborted) Object.defineProperty(this.signal, "reason", { value: reason });
    abort.call(this);
  };
}

signals.throwIfAborted ??= function () {
  if (this.aborted) throw this.reason;
};

AbortSignal.timeout ??= (ms) => {
  const timed = new AbortController();
  setTimeout(() => timed.abort(new DOMException("The operation timed out.", "TimeoutError")), ms);
  return timed.signal;
};

AbortSignal.any ??= (sources) => {
  const first = new AbortController();
  for (const source of sources) {
    if (source.aborted) first.abort(source.reason);
    else source.addEventListener("abort", () => first.abort(source.reason), { signal: first.signal });
  }
  return first.signal;
};

// A worker has no elements.
for (const name of globalThis.Element ? ["Busy", "Current", "Disabled"] : []) {
  const attribute = `aria-${name.toLowerCase()}`;
  if (`aria${name}` in Element.prototype) continue;
  Object.defineProperty(Element.prototype, `aria${name}`, {
    get() {
      return this.getAttribute(attribute);
    },
    set(value) {
      if (value === null) this.removeAttribute(attribute);
      else this.setAttribute(attribute, value);
    },
  });
}
