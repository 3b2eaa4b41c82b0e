package main

import (
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
)

func TestTheSchemaIsTheProtocols(t *testing.T) {
	if kept, err := os.ReadFile("../" + path); err != nil || string(kept) != schema() {
		t.Errorf("web/%s is out of date: run make generate (%v)", path, err)
	}
}

// The module knows a message by its short name, which several may share.
func TestEachWantedFieldExistsAndHasItsType(t *testing.T) {
	listed := map[string]protoreflect.MessageDescriptor{}
	for _, w := range wanted {
		message := w.message.ProtoReflect().Descriptor()
		listed[nameOf(message)] = message
	}
	for _, w := range wanted {
		fields := fieldsOf(w.message.ProtoReflect().Descriptor(), w.fields)
		if len(fields) < len(strings.Fields(w.fields)) {
			t.Errorf("%T lacks one of: %s", w.message, w.fields)
		}
		for _, field := range fields {
			if inner := field.Message(); inner != nil && listed[nameOf(inner)] != inner {
				t.Errorf("%s needs %s", field.FullName(), inner.FullName())
			}
		}
	}
}
