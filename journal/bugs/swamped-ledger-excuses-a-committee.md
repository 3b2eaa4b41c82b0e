# A swamped ledger excused a dead committee

**Showed.** By [reading](review-second-reader.md), and then with replicas that were swamped and served everybody: a poll whose members were all dead ended as `LedgerUnavailable`, named nobody, and counted no miss.
Promise 4 had been weakened to allow it.

**Cause.** A replica attested every spell of being swamped, and the rules book a spell as an outage. That shows that it was busy, and not that anybody's work was kept out.

**Fix.** A swamped replica sends errands of its own the way of a member's share: through the queue as an operator, to a processor, and to a quorum. It attests only an unbroken time in which
each took over 2 s, which is what "out of touch" means elsewhere. Callers take turns in the queue, so one's flood does not make an errand late. The rules are as they were, and promise 4 has its old words.

**Cost.** One barrier a second while swamped. A ledger that is slow, but passes an errand in 2 s now and then, names the members whose work came too late, unless it is [jammed](jam-blames-members.md).
A dead committee is still excused if k replicas really serve nobody for half its window, as it is by any outage.

**Test.** `go test ./internal/node/ledger -run 'Swamped|Spell'`. `TestASwampedLedgerExcusesADeadCommittee` gave the rules a spell that no replica now attests, so it is staged with real replicas.
`TestASwampedLedgerBlamesNoMember` had a dead committee, and so demanded this bug. Its members now send shares, which get no processor.
