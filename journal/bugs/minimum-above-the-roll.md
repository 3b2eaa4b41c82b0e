# A poll that needed more ballots than it had voters was paid for

**Showed.** Go's `Create`, with three voters and `MinBallots: 5`, made a poll that could only fail, and its charge was burned.

**Found by** the tester of the core, by reading, in the fourth session.

**Cause.** The rules do not compare `min_ballots` with `max_voters`. The command line and the console did, and the two libraries did not.

**Fix.** `Create` and `Price` refuse it as `InvalidJob`, and the JavaScript organiser throws, before anything is signed. The rules are unchanged: such a request through the bare API fails by name, and its fee is refunded.

**Cost.** With the default minimum of three, the libraries now refuse a roll of one.

**Test.** `go test ./client -run TestFromRequestToResult`, and the organiser's story in `web/browsertest/testdata/module.test.mjs`.
