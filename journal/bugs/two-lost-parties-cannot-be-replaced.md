# With two of seven parties lost, neither can be replaced

**Found by** a tester of version 4.0. It is open.

**Showed.** All five that were left ran `party admit`, and `party replace` waited at "5 of 6". With one lost, it ended. Polls go on meanwhile, with no party to spare.

**Cause.** Every keeper of the next roster takes part in a handover, so both seats must change in one. The rules allow that, but the parties' meeting has one newcomer, who hosts it.

**Tried.** No fix was. The meeting needs several newcomers, each with its claim, its signed account and its coins. That changes its messages. The runbook's `handover plan` takes several seats, but has not been tried on parties' folders.

**Test.** `TestBugWithTwoOfSevenPartiesLostNeitherCanBeReplaced` in `deploy`.
