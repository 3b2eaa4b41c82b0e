package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// A table is the first byte of its keys. Numbers are big-endian, so that keys
// sort by them. Package merklelog has 'H' and 'L'.
type table byte

// What the rules remember.
const (
	counters    table = 'C' // → jobpb.Counters
	amended     table = 'G' // → rulespb.Amended
	past        table = 'P' // → rulespb.Past
	accounts    table = 'A' // account → balance
	operators   table = 'O' // identity → api.Operator
	answers     table = 'W' // write id → jobpb.Answer
	jobs        table = 'J' // job → api.Job
	jobKeys     table = 'K' // job → the sum of its dealings' key parts
	sums        table = 'S' // job → the sum of its batches
	serials     table = 'V' // job, chunk → part of the map of who has voted, until the retention ends
	revocations table = 'X' // job, chunk → part of the map of who is revoked, likewise
	unreleased  table = 'U' // job → rulespb.Unreleased
	registry    table = 'R' // hash → api.Registry
	turnouts    table = 'T' // job → an api.Job with what changes often, which an open boxed job's record then lacks; see jobparts.go
	rolls       table = 'D' // roll → api.VoterRoll
	runs        table = 'N' // gateway → rulespb.Runs
	contests    table = 'Q' // job → rulespb.SealedContest
	payments    table = 'F' // a payment's name → the leaf of its write
	releases    table = 'Y' // job → an api.Job with only its Unlocked, and that one's leaf
)

// What the ledger adds, in order to find things and to drop them in time.
const (
	eraLeaves    table = 'E' // the leaf index of a charter →
	revision     table = 'r' // → a lastEntry
	openJobs     table = 'o' // job →
	finalJobs    table = 'f' // revision, job → the time at which it became final
	retained     table = 'x' // → the first key of finalJobs whose bulky data is still kept
	keptLocks    table = 'w' // job →, while it awaits its release past the retention
	horizon      table = 'z' // → a Horizon, once there is one
	references   table = 'u' // hash of a blob or registry → its references, kept at zero too
	byOperator   table = 'm' // identity, job →
	keepers      table = 'k' // job → an api.GetJobResponse with only its keepers
	byKeeper     table = 'e' // identity, job →
	byRequester  table = 'q' // account, job →
	batchLeaves  table = 'b' // job, batch number → leaf index
	operatorLeaf table = 'p' // identity → the index of its latest leaf
	freedLeaves  table = 'g' // identity, epoch, leaf index →
	serialLeaves table = 'n' // job, serial → the leaf that counted or revoked it
	noteLeaves   table = 'l' // job, leaf index →; and see made.go

	leafRows      table = 'M' // leaf index → the rows that it acknowledges
	turnLeaves    table = 't' // job, serial and turn → cell, leaf index
	bundleLeaves  table = 'j' // job, leaf index →
	standingRolls table = 'c' // roll → the leaf that made it
	rollLeaves    table = 'h' // roll, revision → leaf index
	generations   table = 'i' // roll, serial, leaf index → generation
	carried       table = 'B' // hash, the piece's voter number, job →
)

// key returns the table's key for a name, which may be nil, and some numbers.
func (t table) key(name []byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+len(name)+8*len(numbers)), byte(t))
	return appendNumbers(append(key, name...), numbers...)
}

// at returns the key that consists of numbers alone.
func (t table) at(numbers ...uint64) []byte { return t.key(nil, numbers...) }

// end is above all of the table's keys.
func (t table) end() []byte { return []byte{byte(t) + 1} }

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		data = binary.BigEndian.AppendUint64(data, n)
	}
	return data
}

// lastNumber decodes the number with which a key or value ends.
func lastNumber(data []byte) uint64 { return binary.BigEndian.Uint64(data[len(data)-8:]) }

// get returns nil for a key that is not there, and never for one that is.
func get(db pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading key %q: %w", key, err)
	}
	return append([]byte{}, value...), closer.Close()
}

func getNumber(db pebble.Reader, key []byte) (n uint64, found bool, err error) {
	value, err := get(db, key)
	if value == nil {
		return 0, false, err
	}
	return lastNumber(value), true, nil
}

// message is a pointer to a generated message.
type message[M any] interface {
	*M
	proto.Message
}

// getMessage returns nil for a key that is not there.
func getMessage[M any, P message[M]](db pebble.Reader, key []byte) (P, error) {
	value, err := get(db, key)
	if value == nil {
		return nil, err
	}
	return decode[M, P](value)
}

func decode[M any, P message[M]](data []byte) (P, error) {
	m := P(new(M))
	if err := proto.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("decoding a stored %T: %w", m, err)
	}
	return m, nil
}

// errStop ends a scan early, and is not passed on.
var errStop = errors.New("stop")

// A visitor is given memory that lasts only for the call.
type visitor func(key, value []byte) error

// scan visits the keys in [from, to) in rising order.
func scan(db pebble.Reader, from, to []byte, visit visitor) error {
	return iterate(db, from, to, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

// scanBack visits the keys in [from, to) in falling order.
func scanBack(db pebble.Reader, from, to []byte, visit visitor) error {
	return iterate(db, from, to, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func iterate(db pebble.Reader, from, to []byte, start, step func(*pebble.Iterator) bool, visit visitor) error {
	if slices.Compare(from, to) >= 0 {
		return nil
	}
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for valid := start(iter); valid && err == nil; valid = step(iter) {
		var value []byte
		if value, err = iter.ValueAndErr(); err == nil {
			err = visit(iter.Key(), value)
		}
	}
	if err == errStop {
		err = nil
	}
	return errors.Join(err, iter.Close())
}

// all decodes every message of a table.
func all[M any, P message[M]](db pebble.Reader, t table) (messages []P, err error) {
	err = scan(db, t.at(), t.end(), func(_, value []byte) error {
		m, err := decode[M, P](value)
		messages = append(messages, m)
		return err
	})
	return messages, err
}
