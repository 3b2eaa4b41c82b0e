# `poll remind`, run again, still reminded voters twice

**Showed.** A mail server took 29 of 30 and then hung up. At the fourth run all 29 got a second reminder. And if a daily limit fell among the last 19 voters, the next run reminded the others again, and never those.

**Found by** the breaking of the fourth session's fixes.

**Cause.** [The fix before](daily-limit-cost-twenty-voters.md) took a message that had three tries for one that never goes. Refusals counted as a limit only if there were twenty.

**Fix.** A reminder with a waiting message is unfinished again, however often that was tried. Only the organiser can tell that one never goes, so `--anew` begins another. A reminder that is due is queued before an earlier one's messages go, so that nobody gets both at once.
The refusals that a run ends with are tried again by the next, for as long as each run gets some message through.

**Cost.** If the last address is dead, one run only tries that again, says so, and exits with 1. The console is as it was: it lists fewer than twenty refusals as failed, to be sent again by hand.

**Test.** `go test ./internal/cli -run TestAReminderThatEndsInRefusals` and `go test ./internal/organiser -run TestAReminderIsUnfinished`. Both fail without the fix.
