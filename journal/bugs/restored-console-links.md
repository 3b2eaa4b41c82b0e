# After a restore two voters could get one link, and one voter two

**Showed.** Add a voter, restore an earlier backup, and add another: the public roll was one short, and after the next restore a new voter got an
earlier one's link. The first voter, added again, voted twice.

**Cause.** The desk made the link first, and later told the network its own count of voters, which after a restore was too small. It never compared
that count with the network's.

**Fix.** An addition is written down, the roll is raised to cover its number, and only then is there a link. A restore keeps the voters whom this desk
added since the backup. If the network's roll still has voters whom the desk does not know of, as on another computer, it adds nobody and moves no
link to a new address until a later backup is restored or the organiser has named them.

**Cost.** A restore is refused while a launch or a change of voters is unsettled.
Adding a voter now needs the ledger and two gateways. A voter who is only named keeps their link, but this console cannot remind them or
replace it.

**Test.** The second no longer takes a warning for a cure.

    go test ./internal/organiser -run 'TestOrganiserRestoredDeskGivesTwoVotersOneLink|TestAVoterAddedAgainAfterARestoreVotesTwice|TestADeskFromAnOldBackup|TestAnAddedVoterHasNoLink'
