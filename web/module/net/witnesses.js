// Asks for what any one gateway may give an old or a poor answer to.

import { asLoneWord, Refusal } from "../refusal.js";
import { read, WitnessWait } from "./read.js";

/**
 * Puts ask(call) to all gateways, and returns the answer that ranks highest by compare. It waits for two that the
 * genesis knows by different keys, since another address may be a second name, but only for some seconds. Where those two
 * do not agree on the best, lone(answer) may throw.
 */
export async function readBest({ gateways, keys, link }, ask, compare, { signal, onRetry, onLoneWord, needsNoWarning } = {}, lone) {
  const done = new AbortController();
  const [asked, answers, refusals] = [[...new Set(gateways)], [], []];
  const keyOf = ({ gateway }) => keys.get(gateway);
  const areTwo = (some) => new Set(some.map(keyOf).filter(Boolean)).size >= 2;
  const suffice = (some) => some.length === asked.length || areTwo(some);
  const wait = new WitnessWait();
  let timer, lie;
  const waitForOthers = () => {
    wait.begin(performance.now(), link);
    const left = wait.until - performance.now();
    if (left > 0) timer = setTimeout(waitForOthers, left);
    else done.abort();
  };
  // A quick refusal must not beat an answer that is on its way over a slow link.
  const onBytes = (size, now) => answers.length === 0 && wait.hear(size, now);
  const options = { signal: signal ? AbortSignal.any([signal, done.signal]) : done.signal, onRetry, onBytes, needsNoWarning };
  const hear = async (gateway) => {
    try {
      answers.push({ gateway, value: await read([gateway], link, ask, options) });
    } catch (error) {
      if (options.signal.aborted) return;
      if (error.reason === "FalseAnswer") return void (lie = error);
      refusals.push({ gateway, error });
    }
    if (timer === undefined) waitForOthers();
    if (suffice(answers) || suffice(refusals)) done.abort();
  };
  await Promise.all(asked.map(hear));
  clearTimeout(timer);
  signal?.throwIfAborted();

  if (answers.length === 0 && refusals.length === 0) throw lie ?? new Refusal("Unavailable", "no gateway has answered");
  if (answers.length === 0) throw suffice(refusals) ? refusals[0].error : asLoneWord(refusals[0].error);
  const best = answers.reduce((a, b) => (compare(a.value, b.value) < 0 ? b : a));
  const agreeing = answers.filter(({ value }) => compare(value, best.value) === 0);
  if (!areTwo(agreeing)) lone?.(best.value);
  if (!suffice(agreeing)) onLoneWord?.(best.gateway);
  return best.value;
}
