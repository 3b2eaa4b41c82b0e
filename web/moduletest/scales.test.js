import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { requestedQuestion } from "../module/asking.js";

const cases = JSON.parse(readFileSync(new URL("../../internal/net/client/organising/testdata/scales.json", import.meta.url), "utf8"));

test("a scale's steps count as their numbers, or it is refused, as in Go", () => {
  for (const { labels, min, refused } of cases) {
    const ask = () => requestedQuestion({ kind: "scale", labels, min, max: min + labels.length - 1 });
    if (refused) assert.throws(ask, /would count as/, String(labels));
    else assert.equal(ask().min, min);
  }
});
