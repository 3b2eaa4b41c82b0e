package records

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// firstBoxField is the lowest number of any field that edition 3 adds to an older message.
const firstBoxField = 100

// NeedsBoxEdition reports whether a message of edition 2 has, at any depth, a field that
// edition 3 added. The builds that ran earlier editions could not read it.
func NeedsBoxEdition(m proto.Message) bool { return hasBoxField(m.ProtoReflect()) }

func hasBoxField(m protoreflect.Message) (found bool) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Number() >= firstBoxField:
			found = true
		case field.Message() == nil:
		case field.IsList():
			for i := 0; i < value.List().Len() && !found; i++ {
				found = hasBoxField(value.List().Get(i).Message())
			}
		default:
			found = hasBoxField(value.Message())
		}
		return !found
	})
	return found
}
