import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { withOutlived } from "../module/election/outlived.js";

/** @type {{name: string, known: number[], outlived: [number, number, ...string[]][], want: number[]}[]} Go is held to the same. */
const cases = JSON.parse(readFileSync(new URL("../../internal/net/client/election/testdata/outlived.json", import.meta.url), "utf8"));

/** @type {(id: number, place: number, failure?: string) => any} */
const poll = (id, place, failure) => ({ id, requested: { spec: { title: `Seat ${place}` } }, final: { failure } });

for (const { name, known, outlived, want } of cases) {
  test(`outlived polls: ${name}`, () => {
    const message = { nonce: btoa("our sixteen byte"), contests: known.map((_, place) => ({ title: `Seat ${place}` })) };
    const records = known.map((id, place) => (id ? poll(id, place) : undefined));
    const gone = outlived.map(([id, place, ...marks]) => {
      const start = marks.includes("ours") ? "onceany nameour" : marks.includes("another's") ? "onceany nameano" : "random bytes...";
      return { ...poll(id, place, marks.includes("no key") ? "KeygenTimeout" : "Cancelled"), nonce: btoa(start + String.fromCharCode(place)) };
    });
    assert.deepEqual(withOutlived(message, records, gone).map((record) => record?.id ?? 0), want);
  });
}
