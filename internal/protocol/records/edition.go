package records

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// These are the lowest numbers of the fields that editions 3 and 4 add to older messages.
const (
	firstBoxField     = 100
	firstServiceField = 200
)

// NeedsBoxEdition reports whether a message of edition 2 has, at any depth, a field that
// edition 3 added. The builds that ran earlier editions could not read it.
func NeedsBoxEdition(m proto.Message) bool { return hasFieldFrom(firstBoxField, m.ProtoReflect()) }

// NeedsServiceEdition is the same for edition 4.
func NeedsServiceEdition(m proto.Message) bool {
	return hasFieldFrom(firstServiceField, m.ProtoReflect())
}

func hasFieldFrom(first protoreflect.FieldNumber, m protoreflect.Message) (found bool) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Number() >= first:
			found = true
		case field.Message() == nil:
		case field.IsList():
			for i := 0; i < value.List().Len() && !found; i++ {
				found = hasFieldFrom(first, value.List().Get(i).Message())
			}
		default:
			found = hasFieldFrom(first, value.Message())
		}
		return !found
	})
	return found
}
