package records

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// NeedsBoxEdition reports whether a message of edition 2 has, at any depth, a field that
// edition 3 added. The builds that ran earlier editions could not read it.
func NeedsBoxEdition(m proto.Message) bool { return NeedsEdition(genesis.BoxEdition, m) }

// NeedsEdition reports whether a message has, at any depth, a field of an edition from 3 on, or of a later one.
func NeedsEdition(edition uint32, m proto.Message) bool {
	return hasFieldFrom(firstFieldOf(edition), m.ProtoReflect())
}

// firstFieldOf is from where an edition numbers what it adds to older messages: edition 3 from 100, edition 4 from 200, and so on.
func firstFieldOf(edition uint32) protoreflect.FieldNumber {
	return protoreflect.FieldNumber(100 * (edition - 2))
}

// HideEdition returns the encoding of a message like m as builds from before an edition see it, and whether that differs.
// The fields of that edition and later ones keep their place and size, but get the number 2047, which no message has.
func HideEdition(edition uint32, m proto.Message, data []byte) (hidden []byte, found bool) {
	tags := findTagsFrom(firstFieldOf(edition), m.ProtoReflect().Descriptor(), data, 0)
	if len(tags) == 0 {
		return data, false
	}
	hidden = slices.Clone(data)
	for _, at := range tags { // these are the number's bits, from 16 to 2047
		hidden[at] |= 0x78
		hidden[at+1] |= 0x7f
	}
	return hidden, true
}

// findTagsFrom returns the places of such fields in an encoding, from some place on. It stops where no build could read on.
func findTagsFrom(first protoreflect.FieldNumber, message protoreflect.MessageDescriptor, data []byte, at int) (tags []int) {
	fields := routesTo(first, message)
	for at < len(data) {
		number, kind, size := protowire.ConsumeField(data[at:])
		if size < 0 {
			break
		}
		switch i := slices.IndexFunc(fields, func(field protoreflect.FieldDescriptor) bool { return field.Number() == number }); {
		case i < 0 || kind == protowire.StartGroupType: // which no build knows
		case number >= first:
			tags = append(tags, at)
		case kind == protowire.BytesType:
			_, _, tagSize := protowire.ConsumeTag(data[at:])
			inner, _ := protowire.ConsumeBytes(data[at+tagSize:])
			tags = append(tags, findTagsFrom(first, fields[i].Message(), data[:at+size], at+size-len(inner))...)
		}
		at += size
	}
	return tags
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
