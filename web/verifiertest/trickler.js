// Run by TestBugALoneGatewayThatTricklesHoldsTheSecondVerifier, which expects it to fail.

import assert from "node:assert/strict";
import test from "node:test";
import { Gateways } from "../verifier/sources/gateways.js";
import { timed } from "./timed.js";

test("a lone gateway that trickles is given up", async (t) => {
  const { error, minutes } = await timed(t, () => ({ rate: 2000 }), () => new Gateways(["http://liar"]).record(null, 1));
  assert.match(error.message, /could not be had/);
  assert.ok(minutes < 10, `it took ${minutes} minutes`);
});
