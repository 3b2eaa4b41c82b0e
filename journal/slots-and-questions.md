# Slots, kinds of question and groups

Sizes and times are mine, from `BenchmarkKinds`, on a crowded AMD EPYC. The scheme of slots and the rules for each kind are the design's; this is what building them decided.

## The problem

One coefficient held both a count and its noise, and weights multiplied the noise. So a poll ended at 107,532 votes' weight, and could ask only for picks.

| At 6 of 10, for 50,000 voters | Slots | Bytes | Verify, ms |
|---|--:|--:|--:|
| 16 options | 16 | 33,622 | 0.19 |
| the same, for a million voters | 32 | 34,043 | 0.23 |
| the same, weighing 2^50 | 64 | 35,077 | 0.22 |
| 5 options, 12 groups | 65 | 35,084 | 0.23 |
| a number to 200,000, with its variance | 5 | 33,807 | 0.22 |
| a budget of 100 over 16 options | 32 | 34,631 | 0.24 |
| 100 quadratic credits over 16 | 32 | 35,306 | 0.29 |
| a ranking of 10 | 45 | 34,848 | 0.24 |
| of 23 | 253 | 41,594 | 0.32 |
| of 16, with ties | 240 | 41,198 | 0.40 |

These are 0.6 to 1.1 KB over the prototype's, for the [published bound](short-proof.md#whose-bound).

`TestAPollForAMillion` made, verified and batched a million real ballots, and six proved shares gave the exact counts: 29 minutes on two cores. That is the cryptography alone. No
network has carried such a poll, and no archive of one has been audited. The lab's `survey`, of 14,665 voters, was run twice and passed: once before sealing was built, and once after.

## One pass writes the rule and the vote

A question needs its forms, for the verifier, and its bits, for the prover. Written apart, as in the prototype, the two can disagree about an order. `question.builder` does both at once: adding a bit takes
its value, and returns its form. Nothing in it branches on an answer, which ends version 1's indexing by the vote. The test tries **every** setting of a small question's bits, and compares what they can count for
with what the legal answers do.

Sizes come from a formula, though, and a test holds it to the builder. A replica admits jobs for strangers and never needs a rule: a Borda ranking of 256 options would have it write 2.8 million forms only to refuse them.

**The wrapping budget** was to be refused by checking each form against q/2. Capping every number at 10⁹ makes that impossible, with a message that an organiser can read. A test checks the largest forms.

## Admission is work that a stranger can ask for

A refusal says what would fit, by bisecting on options, range, groups, voters and weight: about a hundred admissions. With 100 counters that all differ, widening only the narrowest at each turn took 2.9 ms.
Widening every counter that is too narrow gives the same slots, which a test checks, and takes 1.4 ms (`BenchmarkRefusal`). That is still the price of verifying a dealing.

## Groups

- **An empty group takes no other with it.** The design withholds the next smallest until the withheld reach the minimum together. If they hold no ballot, there is nobody to hide, and an organiser would lose a real
  group's result to an unused row. So that case is left out. A test goes through 16,807 turnouts.
- A share keeps its length, with zeros in the withheld slots, and its statement says 0 = d there. So no size depends on the seal.
- Means, blanks and the lower half of a ranking's matrix need each group's *weight*. That could have been one more counter in every block. It is public anyway, so the ledger adds it up, and the audit does so again.
- `Finish`, `Verify` and `Tally` each gained an argument, on purpose. With a default, a caller that forgot the withheld groups would have compiled, and decrypted them.
- The network refuses a group minimum below 2.

## A ballot says how long its ciphertext is

Its digest hashes the ciphertext apart, so that a certificate's entry can name it. But receipts and the page hash a ballot without its job. The choice was to pass the job to all of them, or to spend two bytes.

## Wrong guesses

- I expected a number's square to take four slots at 50,000 voters, and Borda to stop at 38 options. They take three, and 40.
- A command-line answer of `-1` would have passed for "no answer", which is −1 inside. It is refused now.
- A roll with a group column now gives results by group. That broke adding a nameless late voter, who had no group: hence `poll issue --group`.
