package records

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// NeedsBoxEdition reports whether a message of edition 2 has, at any depth, a field that
// edition 3 added. The builds that ran earlier editions could not read it.
func NeedsBoxEdition(m proto.Message) bool { return NeedsEdition(genesis.BoxEdition, m) }

// NeedsEdition reports whether a message has, at any depth, a field of an edition from 3 on, or of a later one.
// Edition 3 numbers what it adds to older messages from 100, edition 4 from 200, and so on.
func NeedsEdition(edition uint32, m proto.Message) bool {
	return hasFieldFrom(protoreflect.FieldNumber(100*(edition-2)), m.ProtoReflect())
}

func hasFieldFrom(first protoreflect.FieldNumber, m protoreflect.Message) bool {
	return slices.ContainsFunc(routesTo(first, m.Descriptor()), func(field protoreflect.FieldDescriptor) bool {
		switch {
		case !m.Has(field):
			return false
		case field.Number() >= first:
			return true
		case !field.IsList():
			return hasFieldFrom(first, m.Get(field).Message())
		}
		for i, list := 0, m.Get(field).List(); i < list.Len(); i++ {
			if hasFieldFrom(first, list.Get(i).Message()) {
				return true
			}
		}
		return false
	})
}

type routesKey struct {
	first   protoreflect.FieldNumber
	message protoreflect.MessageDescriptor
}

var routes sync.Map // of routesKey to []protoreflect.FieldDescriptor

// routesTo returns the fields of a message that have such a number, or can hold one that has. The
// ledger asks about every command, so it must not walk a bundle's rows. No message may contain its own kind.
func routesTo(first protoreflect.FieldNumber, message protoreflect.MessageDescriptor) []protoreflect.FieldDescriptor {
	if known, ok := routes.Load(routesKey{first, message}); ok {
		return known.([]protoreflect.FieldDescriptor)
	}
	var found []protoreflect.FieldDescriptor
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		if field.Number() >= first || (field.Message() != nil && len(routesTo(first, field.Message())) > 0) {
			found = append(found, field)
		}
	}
	routes.Store(routesKey{first, message}, found)
	return found
}
