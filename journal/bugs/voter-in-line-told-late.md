# A voter who had been in line was told that no ballot came

**Showed.** The committee was out across the close. A voter who opened the link again was told "No ballot of yours reached it before the closing time", and so not to tell the organiser.

**Cause.** Only the running casting knew that the ballot had been in line. The page dropped it on `NotCounted`, and a gateway forgets a poll soon after its end.

**Fix.** The page and `quorumglass vote` save the ballot's [tickets](gateway-lost-its-line.md) with it, and the page keeps both after `NotCounted`. A gateway that is shown a ticket says `NotCounted`, and so does a client that has one.

**Cost.** Such a ballot stays on the device. `vote` writes one more small file while it waits.

**Test.** `go test ./web/browsertest -run TestAVoterWhoWasInLineIsToldThatNoBallotCame`. It restarts the gateways where it waited a minute for them to forget, which forgets more.
`TestScripts/resend` in `internal/cli` shows the command's file.
