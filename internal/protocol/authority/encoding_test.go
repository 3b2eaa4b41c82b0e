package authority

import (
	"encoding/base64"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// If this fails after an upgrade of the protobuf library, replicas of the two builds would go apart. Do not store the vectors anew.
func TestEveryKindOfCommandKeepsItsEncoding(t *testing.T) {
	file, err := os.ReadFile("testdata/commands.txt")
	if err != nil {
		t.Fatal(err)
	}
	stored := map[string]string{}
	for line := range strings.Lines(string(file)) {
		kind, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		stored[kind] = text
	}
	kinds := new(rulespb.Command).ProtoReflect().Descriptor().Fields()
	for i := range kinds.Len() {
		kind := kinds.Get(i)
		data, _ := base64.StdEncoding.DecodeString(stored[string(kind.Name())])
		if len(data) == 0 {
			example := new(rulespb.Command)
			fill(example.ProtoReflect(), kind)
			data, _ = proto.Marshal(example)
			t.Errorf("a new kind needs this line:\n%s %s", kind.Name(), base64.StdEncoding.EncodeToString(data))
		}
		if command := readCommand(data); command == nil || !command.ProtoReflect().Has(kind) || isPadded(command, data) {
			t.Errorf("the stored %s is no longer read, or is not in its own encoding", kind.Name())
		}
	}
}

// Replicas of version 4.0 read every command in the long way.
func FuzzAnUnpaddedCommandReadsTheSameInEitherWay(f *testing.F) {
	kinds := new(rulespb.Command).ProtoReflect().Descriptor().Fields()
	for i := range kinds.Len() {
		example := new(rulespb.Command)
		fill(example.ProtoReflect(), kinds.Get(i))
		data, _ := proto.Marshal(example)
		f.Add(data)
		f.Add(append(data, data...))
		f.Add(append(data, 0xf8, 0x07, 1))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		short, long := readUnpadded(data), readCommand(data)
		if long != nil && isPadded(long, data) {
			long = nil
		}
		if !proto.Equal(short, long) {
			t.Errorf("the short way gives %v, and the long way %v", short, long)
		}
	})
}

// fill sets a field, and every field within it. A list has two entries.
func fill(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	if !field.IsList() {
		m.Set(field, example(field, m.NewField(field)))
		return
	}
	for list := m.Mutable(field).List(); list.Len() < 2; {
		list.Append(example(field, list.NewElement()))
	}
}

func example(field protoreflect.FieldDescriptor, blank protoreflect.Value) protoreflect.Value {
	switch blank.Interface().(type) {
	case protoreflect.Message:
		for i := range field.Message().Fields().Len() {
			fill(blank.Message(), field.Message().Fields().Get(i))
		}
		return blank
	case bool:
		return protoreflect.ValueOfBool(true)
	case uint32:
		return protoreflect.ValueOfUint32(300)
	case uint64:
		return protoreflect.ValueOfUint64(1 << 40)
	case int64:
		return protoreflect.ValueOfInt64(-1)
	case string:
		return protoreflect.ValueOfString("é")
	case []byte:
		return protoreflect.ValueOfBytes([]byte{0})
	}
	return protoreflect.ValueOfEnum(1)
}
