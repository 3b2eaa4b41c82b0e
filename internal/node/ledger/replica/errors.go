package replica

import (
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/blob"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peer"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// Errors of a single call. The first three are worth a retry, here or on
// another replica.
var (
	// ErrNotReady means that the replica is at the recovery gate, is installing
	// a snapshot, or has stopped.
	ErrNotReady = core.ErrNotReady
	// ErrNoLeader means that the replica hears too few of the others, or has had
	// no leader for longer than an election takes.
	ErrNoLeader = core.ErrNoLeader
	// ErrOverloaded means that too much is pending. Nothing was done.
	ErrOverloaded = core.ErrOverloaded
	// ErrTooLarge refuses a command above MaxCommandSize or a blob above MaxBlobSize.
	ErrTooLarge = errors.New("replica: too large")
	// ErrBlobNotFound means that no replica within reach has the blob.
	ErrBlobNotFound = blob.ErrNotFound
)

// Errors that keep a replica from starting, or stop it.
var (
	// ErrAlreadyFounded is Found's refusal of a folder that has been used.
	ErrAlreadyFounded = errors.New("replica: the data folder is already in use by a network")
	// ErrNotFounded is returned for a lone replica with a blank disk, which has
	// no peer to recover from.
	ErrNotFounded = errors.New("replica: the data folder is blank and there is no peer to recover from")
	// ErrWrongDisk means that the folder belongs to another network or member.
	ErrWrongDisk = store.ErrWrongDisk
	// ErrDisk wraps a failed write or fsync, a wait for room that was given up, or corruption.
	ErrDisk = store.ErrDisk
	// ErrDamaged means that the replica cannot go on with its database. It should be started
	// again at once, each time. It fetches a copy from its peers once they can spare its own.
	ErrDamaged = store.ErrDamaged
	// ErrCorrupt is for an Application to wrap, when what it reads from the database does not fit together.
	ErrCorrupt = store.ErrCorrupt
	// ErrSuperseded means that another process has taken over this identity.
	ErrSuperseded = peer.ErrSuperseded
)

// Named gives a call's error its name in the API. Any without one is sent as Unavailable.
func Named(err error) error {
	switch {
	case errors.Is(err, ErrOverloaded):
		return api.Refuse(api.Reason_REASON_OVERLOADED, "%v; try again in 1 s", err)
	case errors.Is(err, ErrTooLarge):
		return api.Refuse(api.Reason_REASON_TOO_LARGE, "%v", err)
	default:
		return err
	}
}

// IsFull reports whether a replica has stopped, or has not started, for want of room on a disk.
func IsFull(err error) bool { return store.IsFull(err) }
