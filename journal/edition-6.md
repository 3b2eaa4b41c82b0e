# Edition 6: what it changes

Version 4.1 founds networks in edition 6, and an upgraded network goes on to it [as it went to 5](editions.md). It was on from its first commit, since no build between 4.0 and 4.1 was released.

Its fields are numbered from 400 in older messages, and an earlier edition takes a command that has one for a tick. Decoding needed no change. Edition 5 takes only [the one encoding](edition-5.md#one-encoding),
and the reading that serves editions 1 to 4 already hides every field from 300 on.

A poll's record proves its edition, as before. So a client can demand of a poll of edition 6 what only replicas of 4.1 can give.

## Its rules

- [Nobody votes in two constituencies](bugs/one-gateway-let-a-voter-move.md#a-program-that-has-shown-no-list), in any contest that is open in edition 6. The refusal is `Revoked`, so 4.0 reads its proof. A request's nonce may name its election, which is `Roll.election` until the seal.
- No rule, but a promise: [replicas sign a roll's list of polls](bugs/liar-hides-a-voters-poll.md), and a voter's program demands that for a poll of edition 6.
- [A contest says how many voters it has left](bugs/contest-size-never-falls.md), if it was requested under edition 6. `Roll.voters_left` and `Roll.ended_links` are in its record until the seal, and then the first is beside the seal.
- [A named payment is made once](bugs/only-a-file-knew-a-payment.md), for good. The names are in a new table of the store, and `Refusal.first_leaf` leads to the first write.
- [A voter whom the cap kept out, and who is then counted, leaves no warning](bugs/counted-voter-left-a-warning.md), in a poll that was requested under edition 6. `Job.kept_out` has them until the seal.

## Tests that changed

| Test | Why |
|---|---|
| `TestEdition5`, and the shards' wait for edition 5 | Their networks go on to edition 6 by themselves, so they ask for 5 or later. That left the first with no poll of edition 5, so it now tells each lie in both |
| The outside check's `rolling` | It now wants the log to end in edition 6. A poll must still take votes on both sides of edition 5's start |
| `TestChangesOfTheRollKeepEachContestRight`, `TestAnElectionOfSeveralContests`, and the seeded elections' model | They counted those who were moved out, and now want the true turnout |
| The expected failure of a link in another group | It wanted the link refused, which no program can do. Its successor wants the second ballot refused |
| `TestTwoRollsOfOneDraftShareNoHistory` | A draft now makes one roll, so its network is held in edition 5 |

## How it is pinned

**Edition 6 is frozen.** Its recording is never made again, and a further rule needs edition 7.

[`TestEdition6IsAsItWasRecorded`](../internal/protocol/rules/frozen_test.go) replays the entries of every test of the rules that ends in edition 6, and wants the same refusals, outcomes, leaves and stored state. The recording is data, so a later change to those tests does not move it.
