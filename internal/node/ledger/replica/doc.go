// Package replica is one member of a replicated state machine that loses
// nothing it confirmed, even when members come back with empty or old disks.
// It knows nothing of polls: an [Application] gives the commands their meaning.
//
// A network's disks are stamped once, by [Found]. After that every start is
// [Open], mounting [Replica.Handler] under [PeerPath], and [Replica.Run]. A
// starting replica is held at the recovery gate, where it answers [ErrNotReady],
// until it has learned from its peers all that it may have forgotten.
//
// The decisions are made in package core, which does no I/O and is what the
// simulation runs. This package gives it a disk (packages store and blob), a
// network (package peer) and a clock. docs/ledger.md explains the protocol.
package replica
