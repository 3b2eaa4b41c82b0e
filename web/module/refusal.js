/** Every failure of this module has a named reason: see Reason in quorumglass.d.ts. */
export class Refusal extends Error {
  constructor(reason, detail) {
    super(detail.startsWith(`${reason}: `) ? detail : `${reason}: ${detail}`);
    this.name = "Refusal";
    this.reason = reason;
  }

  /** Whether the same request may yet succeed. */
  get retryable() {
    return this.reason === "Unavailable" || this.reason === "Overloaded";
  }
}
