# `poll invite` did not say that a replaced link was new

**Showed.** The console begins such a message with "This message has a new link". The command sent a plain invitation, so a voter could not tell which of two to use.

**Found by** the tester u-clients, as a lead.

**Cause.** The desk knows a replaced link by a voter number that is not the voter's id. For the command line's voters those are always the same.

**Fix.** The register lists the numbers that replaced others, and hands them to the desk.

**Cost.** One optional field in the register. A replacement that an earlier build made still gets the plain invitation.

**Test.**

    go test ./internal/cli -run TestTheInvitationOfAReplacedPassSaysThatItIsNew
