# Proofs that no box had were blamed on the user's connection

**Showed.** In edition 5, with a shard's boxes down or wiped, `results` waited out its timeout, said "fewer than 1 replicas gave the same answer", and told the user to check their connection. With `--wait` it said nothing. A quick audit also took a whole timeout.

**Cause.** The replicas knew why, but a gateway passes on no answer that says to try again, so the client could not tell this from a ledger that was down.

**Fix.** The gateway names the boxes. Once every gateway has failed twice, and one of them has proved the poll complete, the command and the console say so. `--wait` warns and goes on, and libraries wait as before, since boxes come back.
A quick audit's slices share the one wait for boxes. Giving up at the first such answer was rejected: a box that restarts would have failed the command.

**Tests.** `lostballots.txtar` and `TestALiveAudit/ballots_lost`.
`TestTheExplorerAndTheConsoleSayWhenTheBoxesAreDown` has the pages, whose check had said only to try again.
