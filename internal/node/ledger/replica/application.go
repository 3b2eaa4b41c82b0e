package replica

import (
	"crypto/sha256"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// The application owns every key whose first byte lies in
// [FirstKeyByte, LastKeyByte]. Those keys are what a snapshot carries.
const (
	FirstKeyByte = 0x10
	LastKeyByte  = 0xfe
)

// An Application is the deterministic state machine that the replicas run.
// Its methods are called one at a time, never on the consensus goroutine. An
// error from any of them stops the replica.
type Application interface {
	// Load discards all that the application holds in memory and reads it again
	// from db. It is called by Open, and again whenever a snapshot has replaced
	// the application's keys. The application may read db from any goroutine
	// until Unload, but writes only through Apply.
	Load(db *pebble.DB) error

	// Unload returns once the application has stopped reading db. It is called
	// before a snapshot replaces the keys, and before db is closed. A replica
	// whose disk has failed does not close db, and does not call it.
	Unload()

	// Apply executes committed entries in order and returns one result for
	// each, which Propose hands to the entry's proposer. What it writes to tx
	// becomes visible atomically with the applied index. How entries are
	// grouped into calls differs between replicas, and must not matter: the
	// keys must come out the same to the byte, or no snapshot of them can be signed.
	Apply(tx *Tx, entries []Entry) (results []any, err error)

	// Applied is called once the writes of the last Apply are visible in the
	// database, and before any Propose or Barrier that waits for them returns.
	Applied()

	// NextDeadline is asked after Load and Applied. The leader adds an entry
	// whose Time is at or just after the answer. The zero time means none.
	NextDeadline() time.Time
}

// A Foreseer is an [Application] that can do some of its work before an entry's turn.
type Foreseer interface {
	// Foresee is given the Index and Command of entries that are about to be written to the log, and may
	// never be committed. It may be called at the same time as any other method, and must not wait.
	Foresee(entries []Entry)
}

// A Stepper is an [Application] that shows its progress within one Apply, so that a slow one is not taken to hang.
type Stepper interface {
	// Steps rises with each entry. It may be called at the same time as any other method, and must not wait.
	Steps() uint64
}

// An Entry is one committed step of the log.
type Entry struct {
	// Index rises from entry to entry, though not always by one.
	Index uint64
	// Time is ledger time. It never goes back.
	Time time.Time
	// Outage, if not zero, says that the ledger took no writes for this long
	// before Time. Gaps shorter than a second are not reported.
	Outage time.Duration
	// Command is what was proposed, and must not be modified. It is empty in a
	// tick, which only moves time on. An idle ledger has four ticks a second, and
	// one follows every command within 10 ms.
	Command []byte
	// Sender is the place in Members of the replica that proposed the command. That
	// is only the leader's word: it is fit for a log line, and for no decision.
	Sender int
}

// A Hash names a blob: it is the SHA-256 of the blob's bytes.
type Hash = [sha256.Size]byte

// A Tx collects the writes of one Apply. Its batch is indexed, so reads see the
// database with those writes on top. The replica commits and closes it.
type Tx struct {
	*pebble.Batch
	kept []Hash
}

// KeepBlob adds a reference to a blob. While it has one, every replica keeps
// the blob, and fetches it in the background if it has no copy.
func (tx *Tx) KeepBlob(hash Hash) error {
	tx.kept = append(tx.kept, hash)
	return store.AddReferences(tx.Batch, hash, 1)
}

// ReleaseBlob takes away one reference that KeepBlob added. A blob with none is
// deleted after Config.BlobGrace and Config.BlobLifetime.
func (tx *Tx) ReleaseBlob(hash Hash) error {
	return store.AddReferences(tx.Batch, hash, -1)
}
