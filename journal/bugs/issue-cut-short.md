# A `poll issue` that was cut short could leave a voter, or a paid poll, with no pass

**Showed.** After a lost reply to a revocation, running the command again said that no spare number was left. In a poll with groups, the hints for a
lost enlargement and for unwritten passes led to a refusal.

**Cause.** The new number was worked out afresh from the network's count, which by then included this very write. A weight column was asked for even
where every weight is 1.

**Fix.** The numbers, their voters and the file's name are saved in the register before the network hears of them, and stay until the passes are
written. The same command finishes the work, and any other `poll issue` finishes it first. `poll create` tries the folder before it pays, and is
finished by running it again. A replacement that version 2.0 left half done is finished too.

**Cost.** The register has a new field, `unfinished`.

**Test.** The third would now pass by its early return, so it wants the refusal before paying, and then kills a `poll create` and gets the passes from
the roll.

    go test ./internal/cli -run 'TestBugOrganiserReplaceCannotBeFinished|TestBugOrganiserAddCannotBeFinished|TestOrganiserPaidPollWithGroupsGetsNoPasses|TestAnotherIssueFinishes'
