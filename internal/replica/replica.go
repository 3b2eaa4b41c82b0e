package replica

import (
	"context"
	"net/http"
	"time"
)

const (
	// PeerPath is the URL prefix under which Handler must be mounted.
	PeerPath = "/quorumglass.peer.v1/"
	// MaxCommandSize bounds a command. Anything bulky belongs in a blob.
	MaxCommandSize = 1 << 20
	// MaxBlobSize bounds a blob.
	MaxBlobSize = 8 << 20
)

// A Replica is safe for concurrent use.
type Replica struct{}

// Status is a replica's own view of the network, which may be stale.
type Status struct {
	Self      int    // this replica's place in Members
	Leader    int    // the leader's place in Members, or -1
	Open      bool   // past the recovery gate, and serving
	Waiting   string // if not Open, what for, in words
	Term      uint64
	Committed uint64
	Applied   uint64
	Elections uint64   // leaders seen since this process started, the first included
	Members   []Member // with their current addresses
	// ClockError is how far this machine's clock is ahead of ledger time.
	ClockError time.Duration
	// MissingBlobs counts the blobs that are kept but not yet held here.
	MissingBlobs int
}

// Found stamps a blank folder as a founding member's. It is done once for each
// member, before the network first starts, and never for a replacement.
func Found(cfg Config) error { return errUnfinished }

// Open locks and reads the data folder and loads the application. A missing or
// corrupt folder counts as blank. The caller must go on to call Run.
func Open(cfg Config) (*Replica, error) { return nil, errUnfinished }

// Run takes the replica through the gate and serves until ctx ends, when it
// closes the database and returns nil. Any other return is fatal, and the
// process should exit with the error.
func (r *Replica) Run(ctx context.Context) error { return errUnfinished }

// Handler serves the other replicas, and refuses a request whose TLS client
// certificate is not a member's. It needs HTTP/2, and its requests are long
// streams: the server must set no read or write timeout and no body limit.
func (r *Replica) Handler() http.Handler { return http.NotFoundHandler() }

// Propose commits a command through whichever replica leads, and returns the
// application's result once it has been applied here. One call applies its
// command at most once, across changes of leader too. After an error other than
// ErrOverloaded or ErrTooLarge, the command may or may not be applied.
// The caller must not modify command afterward.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, error) {
	return nil, errUnfinished
}

// Barrier returns once this replica has applied all that was committed anywhere
// before the call, so that a read which follows it is linearizable.
func (r *Replica) Barrier(ctx context.Context) error { return errUnfinished }

// Now estimates ledger time. It is the time that a command proposed now would
// get, give or take the network's delay.
func (r *Replica) Now() time.Time { return time.Now() }

// Status returns at once, whatever the state of the replica.
func (r *Replica) Status() Status { return Status{} }

// PutBlob returns once data is durable on this replica and on a majority. To
// keep it, propose a command whose Apply calls Tx.KeepBlob. The caller must not
// modify data afterward.
func (r *Replica) PutBlob(ctx context.Context, data []byte) (Hash, error) {
	return Hash{}, errUnfinished
}

// GetBlob reads a blob from this replica's disk or, failing that, from a peer.
func (r *Replica) GetBlob(ctx context.Context, hash Hash) ([]byte, error) {
	return nil, errUnfinished
}
