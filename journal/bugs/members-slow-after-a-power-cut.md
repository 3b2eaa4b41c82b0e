# After a power cut, members came back seconds after the ledger, and ballots in line were lost

**Showed.** In the outside check. The ledger and a committee lost power, and all started just after the close. The members were back 0.8 to 2.2 s after the ledger had a leader,
and with G = 5 s all 62 ballots in line were lost.

**Cause.** A member that has restarted knows nothing of its polls until its watch begins, and so opens no stream and signs nothing. Its watch paused for up to a second between tries,
and for up to two once the outage had lasted 10 s. Those pauses are meant for idle operators.

**Fix.** An operator that starts with an epoch key may have ballots waiting. Until its watch first begins, and for at most a minute, it pauses for at most 0.2 s. The simulation's members do the same.
With 11 members and 3 replicas on three cores, the last member was back 0.6 to 0.9 s after the leader (1.6 s after an outage of 12 s), and is now back after 0.17 to 0.23 s.

**Cost.** Five to ten tries a second from each such operator while the ledger is out, or a sixth of that if the replicas are swamped. Newcomers, and operators that kept running, ask as seldom as before.
A member that had waited for over a minute was again up to 2 s late, which [has been mended since](member-late-after-a-long-wait.md).

**Test.** `go test ./internal/net/ledgerclient -run TestAReturningMemberFindsTheLedgerAtOnce`.
