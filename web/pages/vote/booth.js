// One voter's way from the questions to the receipt.

import { Refusal } from "/module/quorumglass.js";
import { ballotForm } from "./form.js";
import { isFinal } from "./refusals.js";
import * as screens from "./screens.js";
import { Drawer, forgetPass } from "./storage.js";

const retrying = { onRetry: screens.unreachable };

export class Booth {
  #network;
  #voter;
  #pass;
  #drawer;
  // Once a ballot has been cast, here or in another tab, there is no way back to the questions.
  #isCast = false;

  /** Without a pass, a booth can still send a saved ballot and look up a receipt. */
  constructor(network, voter, pass) {
    this.#network = network;
    this.#voter = voter;
    this.#pass = pass;
    this.#drawer = new Drawer(network, voter);
    this.#drawer.watch(this.#step(() => this.#resume()));
  }

  enter = this.#step(async () => {
    if (await this.#resume()) return;
    const receipt = await this.#network.findReceipt(this.#voter.poll, this.#voter.serial, retrying);
    if (receipt) return this.#finish(this.#pass ? "used" : "found", receipt);
    if (!this.#pass) throw new Refusal("NoReceipt", "the ledger has no receipt for this serial");

    let poll = await this.#network.poll(this.#voter.poll, retrying);
    if (poll.stage === "Drawing" || poll.stage === "KeyGen") {
      screens.aboutToOpen();
      poll = await this.#network.open(poll.id);
    }
    if (poll.failure) {
      forgetPass();
      return screens.failed(poll);
    }
    this.#voter = await poll.checkPass(this.#pass);
    this.#ask(poll);
    await poll.warmUp(this.#pass);
  });

  /** Wraps an action so that whatever goes wrong ends in plain words. */
  #step(action) {
    return async (...args) => {
      try {
        await action(...args);
      } catch (error) {
        if (this.#pass && isFinal(error.reason)) forgetPass();
        screens.refused(error, this.#voter);
      }
    };
  }

  /** Carries on with what this device has cast already, and reports whether there is any. */
  async #resume() {
    if (this.#isCast) return true;
    const { ballot, receipt } = this.#drawer.read();
    this.#isCast = Boolean(ballot || receipt);
    if (receipt) this.#finish("counted", await this.#network.checkReceipt(receipt));
    else if (ballot) await this.#send(ballot, { isSaved: true, isEarlier: true });
    return this.#isCast;
  }

  #ask(poll) {
    if (this.#isCast) return;
    const showForm = () => screens.questions(poll, this.#voter, form);
    const form = ballotForm(poll.questions, this.#step(async (answers) => {
      const ballot = await poll.makeBallot(this.#pass, answers);
      if (this.#isCast) return;
      screens.review(poll, answers, ballot, {
        cast: this.#step(() => this.#cast(ballot)),
        change: showForm,
        challenge: this.#step(() => screens.challenged(poll, answers, ballot, ballot.challenge(), () => this.#ask(poll))),
      });
    }));
    showForm();
  }

  async #cast(made) {
    // If two tabs pass this point together, the ledger picks one, and the other is told.
    if (await this.#resume()) return;
    this.#isCast = true;
    const ballot = made.seal();
    await this.#send(ballot, { isSaved: this.#drawer.write({ ballot }), isEarlier: false });
  }

  async #send(ballot, { isSaved, isEarlier }) {
    try {
      const receipt = await this.#network.cast(ballot, { onRetry: screens.sending(isSaved, isEarlier) });
      this.#drawer.write({ receipt: receipt.file });
      this.#finish("counted", receipt);
    } catch (error) {
      if (isFinal(error.reason)) this.#drawer.drop(ballot);
      if (!error.receipt) throw error;
      this.#finish("used", error.receipt);
    }
  }

  #finish(kind, receipt) {
    if (this.#pass) forgetPass();
    screens.receipt(kind, receipt);
  }
}
