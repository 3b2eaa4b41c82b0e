# The client: what to believe from a gateway

**The problem.** Gateways are trusted for nothing, yet they are all that a client talks to.
Most answers can be proved against the signed log. Three kinds cannot: a refusal, silence,
and "there is nothing more". A gateway that says `TooLate` to a voter has censored them as
surely as one that drops the ballot, and failing over on errors does not help: it answered.

**Options.**

| Option | Outcome |
|---|---|
| The nodes' failover pool, with a check on top | It hides which server answered. With the home gateway down, "ask the next one" can reach the same liar twice. Kept for watches only. |
| Ask every gateway before believing a refusal | Safe against all but one lying, but each bad ballot would be verified once by every gateway. Not built. |
| A proof, or else the word of two gateways | Chosen (`client/ask.go`). Two colluding gateways can still turn a voter away; the receipt that they never get shows it. |

`AlreadyVoted` can be proved, by the receipt of the earlier ballot, so the gateway must show it.

**A wrong guess.** The first version took one gateway's word after five seconds without a
second. Tests in simulated time showed what that gives a liar: with the honest gateway
merely slow, or reporting a ledger outage, the false refusal won. It also returned the first
of two unproven answers that disagreed. Now a lone word is taken only when every other
gateway is unreachable. The price: beside a paused gateway, and with no third, a refusal
takes 30 s (so did a transfer, until its event in the log was made to name its write); and a liar that says `Unavailable` for ever turns a true refusal into
`Unavailable`. Neither is a wrong answer.

**Watches are hints.** A stream can be kept alive and say nothing, so it only decides when to
look. Every stage that the client reports is fetched with its proof, and a job that has been
quiet is asked for at a random gateway.

**The observer.** The tally wait ends when an observer has verified the shares. Operator keys
and slices, about 0.8 MB for a committee of 10, exist before the close and are fetched then,
for all members, since any t may be first; the start is spread over up to 20 s so as not to
compete with other polls' key generation. The total rides on the watch. That leaves two round
trips, side by side: the share proofs, asked for when the job turns to Publishing, and the
log's proof of the final record. The observer does not ask for an update on every share, which
would repeat each record t more times at the busiest moment. That was reasoned, not measured;
the code verifies whatever shares an update carries, so `Detail: true` is all it takes to try.

Slices are the one input that the log does not name. A false slice cannot make a wrong result
pass, but it makes a right share fail. So `Result` takes everything from one gateway and
blames that gateway, and the observer falls back to it.

**A paused gateway at the close.** The lab found that one cost the observer a whole second: its
patience before asking another. Less patience for all would double the traffic just when
gateways are busiest. Instead the two last fetches move on once their gateway has answered
nobody for 200 ms, and the watch comes from two gateways at once. With 12 toy polls and one of
two gateways paused 0.1 s before the close, on the shared machine, the worst tally wait went
from 1.03 s (two runs) to 0.23 s (three runs). What the second watch costs in `rush` was not
measured.
