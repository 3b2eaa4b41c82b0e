# The console's report and archive never got a gateway's late count of its line

**Showed.** A gateway was paused across the close with five voters in line, and logged that after the result. `results` warned, and the console's
report did not.

**Cause.** The console rendered the result and saved the archive once, seconds after the end.

**Fix.** While some gateway's count is unknown, the console looks for it, at a tenth of the result's age and at most five minutes apart. With a new
count it renders the result again, saves and audits the archive again, and tells the organiser to replace what was published. It never takes a result
with fewer counts, or an archive with fewer parts.

**Cost.** One small read every five minutes for a poll whose gateway never reports. The console must run once before the network drops the poll's
proofs.

**Test.** It now waits for the outcome in place of 20 s, and checks the archive too.

    go test ./internal/organiser -run 'TestBugTheConsolesReportNeverGetsTheWarningOfVotersLeftInLine'
