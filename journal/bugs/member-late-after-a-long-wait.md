# A restarted member that has waited over a minute for the ledger comes back late

**Showed.** In simulated time. After outages of under a minute its watch begins within 0.2 s of the ledger's return. After longer ones it often does not, and by reading takes up to 2 s.
Ballots in line can be lost if the seal's last moment falls in that time.

**Cause.** [The short pauses after a restart](members-slow-after-a-power-cut.md) last for a minute, `returnFor`. A poll can be held for five.

**Fix.** Open, and not tried. They could last for five minutes, at five to ten tries a second from each such operator.

**Cost.** None so far.

**Test.** `go test ./internal/net/ledgerclient -run TestBugAMemberThatHasWaitedForAMinuteReturnsLate`, expected to fail.
