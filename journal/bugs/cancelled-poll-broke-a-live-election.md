# A cancelled poll's retention broke a live election

**Found by** an independent test of version 4.0.

**How it showed.** An election was cancelled for a typo, and launched again. When the cancelled one's retention ended, every command on the live one said `Gone`, and so did `roll add`. Cancelling one contest did the same to the rest. After a restore the console took that `Gone` for "never launched", and paid again, so one link voted in two polls for one seat.

**Cause.** Only a poll's details say which election it is part of. `Find`, and the module's `findElection`, read those of every poll with a like title, and failed if any had gone. `Seek` could not tell that failure from a poll that was itself too old.

**Fix.** A poll whose details have gone no longer stops the search. Where a contest has a poll with details, that is its poll. Otherwise it gets the outlived poll that the order of the launch points to, so a cancelled contest is shown as cancelled, and is not taken for one that is yet to be paid for. `Seek` knows a wholly outlived election by the hashes of its details, which the requests keep for good.

`results`, `export`, a live `audit` and `certificate` name a contest that was cancelled and has been outlived, and pass over it. An audit of a folder that lacks its archive is still incomplete: offline, another election's cancelled poll could be passed off for a contest whose result is unwelcome.

| Option | Verdict |
|---|---|
| The election's digest and the place in the request | The only proof, but it needs an edition of the rules, and would not help elections that exist |
| Pass over every outlived poll | A cancelled contest would be "not launched". Its members could not vote in the others, and a launch would pay for it again |
| Go by when polls really ended, and not by their planned close | It does nothing for one cancelled contest |

**What is left.** The order is an inference. It errs if a launch was never finished, and a like election that was launched later has been outlived first: the missing contest is then shown as that one's. A restored draft that was edited after its launch is not known once all its polls are outlived.

**Tests.** `TestAnOpenElectionOutlastsCancelledPollsThatAreLikeItsOwn`, `TestTheModuleFindsAnElectionBesideOutlivedPolls`, `TestARestoredDraftIsNotPaidForAgainAfterARetention`, and the cases in `election/testdata/outlived.json`, which Go and the module both play.
