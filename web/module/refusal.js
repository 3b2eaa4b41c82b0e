/** Whether the same request may yet succeed. */
export function isRetryable(reason) {
  return reason === "Unavailable" || reason === "Overloaded";
}

/** Every failure of this module has a named reason: see Reason in quorumglass.d.ts. */
export class Refusal extends Error {
  constructor(reason, detail) {
    super(detail.startsWith(`${reason}: `) ? detail : `${reason}: ${detail}`);
    this.name = "Refusal";
    this.reason = reason;
  }

  get retryable() {
    return isRetryable(this.reason);
  }
}

/** Whatever a gateway's answer has made go wrong is that gateway's fault, and must not end the others' turns. */
export function asItsFault(error) {
  return error instanceof Refusal ? error : new Refusal("FalseAnswer", String(error?.message));
}

/** Marks a refusal that no second gateway has borne out. */
export function asLoneWord(refusal) {
  return Object.assign(new Refusal(refusal.reason, `${refusal.message} (this is the word of only one gateway)`), { isLoneWord: true });
}

/** Returns a refusal that the signed log bears out, and so needs no second gateway. */
export function provedRefusal(reason, detail) {
  return Object.assign(new Refusal(reason, detail), { isProved: true });
}

/** Runs a check of what a gateway or a file says. Whatever goes wrong is then a false answer, unless it may pass. */
export function checked(check) {
  try {
    return check();
  } catch (error) {
    throw error.reason === "FalseAnswer" || error.retryable ? error : new Refusal("FalseAnswer", error.message);
  }
}
