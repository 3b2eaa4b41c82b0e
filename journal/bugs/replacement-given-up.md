# The console gave up a replacement whose revocation had been made

**Showed.** After a lost reply and a start with a slow clock, or after one gateway's false `AlreadyVoted`, the voter's link was revoked, and every new
try was refused.

**Cause.** The refusal of one try was taken for the fate of the replacement.

**Fix.** A replacement or an addition is given up only for what no earlier try can have outlived: a final `AlreadyVoted` or `TooLate`, or a close that
the log proves. After any other error it stays written down and is tried again. It no longer holds up the refreshing of the poll meanwhile.

**Cost.** While one is under way, no other link is replaced and no voter added.

**Test.** These fail on version 2.0:

    go test ./internal/organiser -run 'TestAWrongClockLeavesAVoterWithNoLinkForGood|TestOneGatewayLeavesAVoterWithNoLinkForGood'
