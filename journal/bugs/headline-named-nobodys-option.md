# The headline named an option that nobody had picked

**Showed.** With one option and no approval, the report's answer was "Ada", and the public page said "Ada. 0.0%, ahead by 0 votes".

**Cause.** The option with the largest total was the answer, even with no rival and no vote.

**Fix.** A lone option is given with its count. If no option got anything, the answer says so. The report, the public page and the console agree.

**Cost.** None.

**Test.** It now wants the right words, and its poll is open for a minute, for crowded machines.

    go test ./internal/cli -run 'TestOrganiserReportNamesAnOptionThatNobodyPicked'
    go test ./web/browsertest -run TestAnOptionWithNoVoteIsNotTheAnswer
