# A ledger that had no time for its callers blamed the members

**Showed.** Three replicas with 200 watchers each were starved of processors through a decryption window. The poll failed as `DecryptionTimeout`, naming every member. Most failures in `rush-4` have that name.

**Cause.** An outage shows only as a gap in the log. A replica serves its peers first, so a swamped ledger goes on logging ticks while the members' work waits at its door.

**Fix.** A replica that has been swamped, and has [served nobody](swamped-ledger-excuses-a-committee.md), for 5 s attests that to the leader each second. The leader logs the k longest spells, and from the second edition the rules book what they
have in common as an outage. A poll that lost over half of its window so fails as `LedgerUnavailable`, and the time counts towards no miss. It takes k, so one liar can neither make a spell up nor cut it short.

**Cost.** A change of the rules, and an entry a second while it lasts.
Separate spells do not add up, and a starved ledger with fewer than 200 callers is never swamped. Members that are themselves starved, beside a sound ledger, are still named.
It was not enough for [`rush-4`](jam-blames-members.md), and the simulation has no such crowd.

**Test.** `go test ./internal/protocol/rules -run TestAWindowThatTheLedgerWasSwamped`, `go test ./internal/node/ledger -run TestNoOneReplicaShortens`,
and with replicas, `go test ./internal/node/ledger -run TestASwampedLedgerBlamesNoMember`.
