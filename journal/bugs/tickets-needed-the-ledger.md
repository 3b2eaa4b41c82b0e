# A voter needed the ledger before they could ask for a ticket

Found by independent tests of the clients, and of the ballot's path.

**Showed.** The replicas were paused for 11 s across a close, with both gateways up. Four voters with a standing roll's link were `TooLate`, and a motion with 3 for and 4 against was carried, with no warning. So it went with `vote --change`, and with any vote after the gateways had been replaced.

**Cause.** A gateway kept a copy of each open poll, but three other questions came first, and each went to the ledger: whether the pass's number is a roll's and which of its polls is open, which ballot a change replaces, and which gateways there are now. A copy that failed to be fetched was also never tried again, and a move of the close made the last one useless.

**Fix.** A gateway answers all three from memory, keeps fetching a copy until it has one, and gives the one from before a move meanwhile.

An old list may lack the poll that the voter means. Choosing from it would cast their answer in another motion, and refusing to would lose them. So the Go client sends only the stub, which gets tickets and cannot be counted, until a fresh list shows that no other poll had opened. The page shows the question, so there the voter chooses.

The command and the page make a change from the ballot that they kept. A Go program keeps only a receipt, so that now carries the stub. If a change was made elsewhere meanwhile, the command's is refused, and it makes another from what the ledger shows.

Four smaller faults were found by reading, and mended with it. `vote` gave up five minutes after its timeout. It showed a moved ballot's tickets with the next. A vote with `--poll` overwrote another poll's pending note. And a repeat said "counted" when it could not learn whether the ballot had been replaced, while Go forgot a counted ballot if that read was refused.

**Cost.** One more call and copy of the key for a standing link. The page keeps up to eight sealed ballots.

**Test.** `TestAStandingLinkGetsATicketWhileTheLedgerIsOut`, `TestAnOldListCastsNoVoteInAnotherPoll`, `TestAChangeIsMadeWithNoLedger`, `TestVotersFindANewGatewayWhileTheLedgerIsOut`, and `internal/cli/outage_vote_test.go`.
