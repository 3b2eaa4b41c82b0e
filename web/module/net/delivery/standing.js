// What a voter's policy knows of one gateway.

/** The latest upload, or the latest stub, that a gateway was sent. */
export class Sending {
  isHeld = false;
  isLate = false;
  isPaused = false;
  /** The ballot has gained one since this was sent. */
  lacksTicket = false;

  constructor(isOpen = false, sent = -Infinity) {
    this.isOpen = isOpen;
    this.sent = sent;
  }

  isUnread() {
    return this.isOpen && !this.isHeld;
  }
}

export class Standing {
  upload = new Sending();
  stub = new Sending();
  uploads = 0;
  /** The stubs since it last gave room or a pause, or held anything. */
  unanswered = 0;
  /** The requests that have broken since then. */
  breaks = 0;
  hasRoom = false;
  /** The latest that it gave. */
  pause = 0;
  /** Its own word that it cannot reach the ledger. */
  isOutOfTouch = false;
  /** Its last answer was a sign of life, room or, in a large poll, a pause. */
  answers = false;
  /** It has broken a request since, or refused one. */
  hasFailed = false;
  /** It has refused for good, or lied. */
  isOut = false;
  silentAt = -Infinity;
  stubAt = -Infinity;

  /** @param {number} now */
  isAlive(now) {
    return now < this.silentAt;
  }

  answered() {
    [this.unanswered, this.breaks, this.answers, this.hasFailed] = [0, 0, true, false];
  }
}
