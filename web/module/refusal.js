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

/** Runs a check of what a gateway or a file says. Whatever goes wrong is then a false answer. */
export function checked(check) {
  try {
    return check();
  } catch (error) {
    throw error.reason === "FalseAnswer" ? error : new Refusal("FalseAnswer", error.message);
  }
}
