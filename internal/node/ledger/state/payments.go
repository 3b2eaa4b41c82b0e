package state

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// storedPayment returns [rules.Entry.Paid], for a name that may be nil.
func storedPayment(db pebble.Reader, name []byte) (*rules.Payment, error) {
	if name == nil {
		return nil, nil
	}
	leaf, found, err := getNumber(db, payments.key(name))
	if !found {
		return nil, err
	}
	return &rules.Payment{Name: name, Leaf: leaf}, nil
}
