# Polls that stood still held another poll to a few places in a gateway's line

**Showed.** With a seat on two of its own polls, an organiser held a poll of 7 in 11 to 32 places, and with 1,000 to four. In a rush its voters got `Overloaded`.

**Cause.** Every place was a promise, so none could be taken back. Any finite room of that kind can be used up: a disk only moves the limit, and shares by
payment go to whoever comes first. A rule that a line which stands still gets no more room would also hit every honest poll in an outage.

**Fix.** Room and promise are parted. A ballot that other polls keep out of the line waits in a *lobby*. It is served, and holds its poll, like one in line,
but is not told "in line", so it can be turned out. In a full lobby the poll whose ballots have waited longest gives way, down to half an even share.
So standing still now loses room. Nobody who was told "in line" is evicted, and only ballots that used to be refused ever enter the lobby.
Those in line never share a batch with them. At first the line took its places back from the longest, which a test showed to be the honest poll. Also found: ballots that were answered behind a stuck head of a queue stayed in memory.

**Cost.** The lobby borrows the line's free places, and adds at most an eighth: 140 MB. Its voters have no ticket, and after 0.4 s try a second gateway.
While their own poll stands still too, as in an outage, it is sure of only half an even share. Whoever is turned out is counted in the release.

**Still open, in part.** An organiser who keeps uploading can so have another poll's voters turned out, though [a next try after the close is no longer late](kept-out-until-after-the-close.md). Any finite room must turn somebody out, and
what waits longest is the best sign of an attacker that a gateway has. `TestBugAnOrganisersUploadsTurnAnotherPollsVotersOutOfTheLobby` is expected to fail.

**Test.** In `gateway/line`: `TestBugPollsThatStandStillShortenAFragilePollsLine`, `TestPollsThatStandStillCostAnotherPollNoVoter` (2,000 voters in the last
instant, against up to 1,000 polls) and the rest of `lobby_test.go`. On real processes: `go test ./internal/node/gateway -run TestPollsThatStandStillTurnNoOtherPollsVoterAway`.
The first counts, as before, the ballots that are taken at once; now most of those are in the lobby. The other tests of room leave the lobby out of their counts, so as to stay as strict.
`TestEveryPollHasAPlaceHoweverManyStandStill` allowed no answer at all, and now none to a ballot in line.

**Since version 3.** The mechanism is deleted, with [its tests](../old-path-tests-gateway.md).
