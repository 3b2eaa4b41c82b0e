# With a majority up but fewer than Q, the followers said "ready"

**Showed.** With three of seven replicas killed at a Q of five, nothing was confirmed. Only the leader's `/readyz` said so, and so `LedgerHasNoQuorum` could not fire. `doctor` called the followers serving.

**Found by** the tester of operations, in the fourth session.

**Cause.** A follower counted only the peers that said they could not sign, and not those that were down. It had a leader, and could still read.

**Fix.** A follower that hears fewer than Q, and whose leader says that it lacks signers too, is not ready. `GetStatus` gives the reason, and `doctor` prints it, for a gateway too if that relays such a replica's word.

**Cost.** None: it answers what it did. A leader of version 2.0 does not say that it lacks signers. A gateway's own `/readyz` stays as it was, since it can still read, and put ballots in line.

**Test.** `go test ./internal/node/ledger ./internal/node/ledger/replica/core -run 'FewerThanQUp|TooFewSignersAreUp'`. Both fail without the fix.
