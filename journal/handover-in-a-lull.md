# A handover waits for a lull

**The problem.** A handover gives no receipt for some seconds, which can cost a poll that is closing its last voters. Only advice kept the two apart.

**Refused: a rule in the replicas.** They would hold a charter back while any poll closes within a minute, and refuse to move a close into the pause. But on a busy network some poll always does, and a stranger can see to it. No handover could then remove a stolen replica.

**Chosen: the submitter waits.** `handover submit` reads the open polls' closes every 5 s. It picks the first moment of the next ten minutes that has the fewest voters whose polls close within the next minute, or closed in the last half. With `--timeout` it waits for at most half of that, and with `--now` not at all.

**Wrong guesses.**

- The margin after a close was a minute too. With a minute's patience, a poll that closed in 20 s then spoilt every moment alike, and the charter went at once, just before the close.
- The runbook's test requests short polls all the time. Polls that have yet to be requested cannot be seen, so the future always looked quiet, and the command waited out its patience. That test now gives `--now`, since it is meant to meet closes. On a network of such polls the wait gains nothing.
