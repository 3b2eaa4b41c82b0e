import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { countsIn, missedEveryClose, strike } from "../module/organising/sender.js";

/** @type {{name: string, standings: (number[] | null)[], counts_in: number[], whole?: boolean, struck: number[], at_close: object}[]} Go is held to the same. */
const cases = JSON.parse(readFileSync(new URL("../../internal/net/client/election/testdata/senders.json", import.meta.url), "utf8"));

const breakdowns = [{ groups: ["N", "S", "E"] }];
const contests = [undefined, [0], [1, 2]].map((groups, i) => ({ id: 10 + i, requested: { spec: { breakdowns, electorate: groups && { limits: [{ groups }] } } } }));

/** @param {import("../module/organising/paper.js").Voter} voter */
const pair = ({ cell, weight }) => [cell, Number(weight)];

for (const { name, standings, counts_in, whole, struck, at_close } of cases) {
  test(`the paper of ${name}`, () => {
    const sender = { serial: 7, standings: standings.map((standing) => (standing ? { cell: standing[0], weight: standing[1] } : undefined)) };
    assert.deepEqual(countsIn(sender, contests).map(({ id }) => id), counts_in);
    assert.equal(missedEveryClose(sender, contests), counts_in.length === 0 && !whole);
    const { struckOff, atClose } = strike([sender], contests);
    assert.deepEqual(struckOff.map(pair), [struck]);
    assert.deepEqual(Object.fromEntries(atClose.flatMap((voters, i) => voters.map((voter) => [contests[i].id, pair(voter)]))), at_close);
  });
}
