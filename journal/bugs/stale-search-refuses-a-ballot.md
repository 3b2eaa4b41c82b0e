# A good ballot was refused on an answer from before it came

**Showed.** In the simulation, harsh seed 32001677. A voter's valid ballot ended as `TooEarly`, "the poll has no key", in a network with one gateway.

**Cause.** A gateway looks a poll up once for all who name it. A lying replica had named this one before it had its key, as any stranger can. Q replicas rightly said so, and a cut
held their answers up. The ballot joined that search, and got its refusal, which a client takes for lasting.

**Fix.** A ballot is refused only by a search that began after it came. Otherwise it has the poll looked up once more, at its sender's charge, and keeps its time of arrival.

**Cost.** One more look-up, shared by all who were waiting.

**Again.** Package `casting` was written without this mend, and porting the test showed it: `NotFound` for a good ballot. A request that joined a search now makes another if that one finds no poll or no key.

**Test.** `go test ./internal/node/gateway/casting -run TestABallotIsNotRefusedOnAnAnswerFromBeforeItCame`, which fails without the fix. The simulation's gateway has it too, and the seed passes.
