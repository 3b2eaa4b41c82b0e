# On a slow link an audit accused honest members

**Showed.** At 10 Mbit/s a full audit said that 2,560 of 3,000 ballots could not be had, and named three members.

**Cause.** It fetched 40 batches at once over one link, and each had 30 s.

**Fix.** It has at most 192 ballots on their way at once, and a batch's time starts when it has its turn. Neither the client's
limit nor the audit's own runs out while bytes are coming.
In one run at 2 Mbit/s, with three gateways and the default timeout, an audit of 1,000 ballots passed in 161 s and took 39 MB.

**Cost.** Fewer ballots in flight, which will slow an audit over a link that is both fast and long. That was not measured.
With eight gateways over real connections it took [another fix](download-seemed-to-stand-still.md).

**Test.** `HEAVY=1 go test ./audit -run TestAnAuditorOnATenMegabitLinkFindsTheBallotsUnavailable`, and `go test
./internal/net/client -run TestAStallTimeout`.
