# Paper went by another contest's close

**Found by** an independent test of version 4.0.

**How it showed.** The North closed first. While the South was open, one southerner was expelled and another joined. `strike` counted the paper of the first, and set aside that of the second. Online it would have been the other way round. The console and both libraries did the same.

**Cause.** An election was taken to have one close, which was its first. A return could say nothing else, since it gave each voter one cell and one weight.

**Fix.** `election.Sender` has what a member was at each close, and says where their paper counts. A contest's part of a return has `at_close`, for those who were otherwise then. A paper that counts in only some of its contests, or at two weights, is named, so that it can be opened apart. `SortPaper` in the libraries can only say yes or no, so it refuses such a sender, and `SortPaperByContest` answers in full.

| Option | Verdict |
|---|---|
| Keep the closes of an election with paper together | The ledger lets any poll be closed by itself, so only our own tools could be held to it |
| Work it out from the roll's log, with the return as it was | The log shows who joined and left, but not a new weight or group |
| A whole list of voters for each contest | Sixty times the file, and version 4.0 could check no return |
| **Only the differences** | **Chosen.** A return with none is the same file as before |

**Cost.** Version 4.0 cannot read a return that has `at_close`. The desk reads the members once for each revision at which a contest closed.

**What is left.** The libraries keep no list, so they must be told of a weight or group that changed between the closes.

**Tests.** `TestPaperGoesByEachContestsOwnClose`, `TestALeaversPaperCountsOnlyWhereTheyWereAMemberAtTheClose`, `TestTheModuleJudgesPaperAtEachClose`, and the cases in `election/testdata/senders.json`, which Go and the module both play.
