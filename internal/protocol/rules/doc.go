// Package rules holds the ledger's rules: accounts, operators, and the life of a
// job from its request to the settling of its fee. docs/jobs.md tells them in prose.
//
// The rules are a deterministic state machine with no I/O, clock or goroutine.
// A ledger replica drives one like this:
//
//	state, err := job.Restore(genesis, saved)
//	for each group of committed entries {
//		for each entry {
//			result := state.Apply(entry) // append result.Events to the Merkle log
//		}
//		changes := state.TakeChanges() // store them atomically with those leaves
//	}
//
// Commands arrive checked by package authority, so the rules look at no write's
// signature, certificate, attestation or beacon, and a simulation can do with
// stand-ins for them. Any command may be applied twice.
//
// # Final jobs
//
// A job leaves memory in the entry that makes it final. A later write
// for it is refused with an [*ArchivedError], upon
// which the ledger reads the job's record from disk and gets the true answer from
// [ArchivedError.Answer].
//
// # Refusals that last
//
// Most refusals say only what holds at one entry. [Lasts] picks out those that no copy
// of the write can outlive, which a replica may sign. The rules forget a write when it
// expires, so of some they can only say [*UnlessLoggedError]: the ledger then looks in
// an index of its leaves, which it makes with [Made].
//
// # Operators that have left
//
// These leave memory too, once TakeChanges has listed them. Only a Register or a
// Leave depends on such a record, so the ledger reads it from disk and hands it
// in with the command: see [FormerOf]. All that has been taken must be stored by then.
// The same goes for payments that have a name: see [PaymentOf].
//
// # Sharing
//
// No message or byte slice is changed once the rules have been given it or have
// handed it out, so callers may keep and share them, and must not change them
// either. Apply and TakeChanges need the State to themselves; all its other
// methods only read, and may run side by side.
package rules
