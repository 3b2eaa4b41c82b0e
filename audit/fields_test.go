package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// An edit changes one field of a message.
type edit struct {
	name string
	make func(protoreflect.Message)
}

// editsOf lists small changes to each field of a message, and of the first message in each of its lists.
func editsOf(message protoreflect.Message) (edits []edit) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		for _, e := range slices.Concat(editsTo(message, field), editsWithin(message, field)) {
			edits = append(edits, edit{string(field.Name()) + " " + e.name, e.make})
		}
	}
	return edits
}

func editsTo(message protoreflect.Message, field protoreflect.FieldDescriptor) (edits []edit) {
	if message.Has(field) {
		edits = append(edits, edit{"cleared", func(m protoreflect.Message) { m.Clear(field) }})
	}
	if !field.IsList() {
		for i, value := range near(message.Get(field)) {
			edits = append(edits, edit{fmt.Sprint("changed ", i), func(m protoreflect.Message) { m.Set(field, value) }})
		}
		return edits
	}
	list := message.Get(field).List()
	added := message.NewField(field).List().NewElement()
	if list.Len() > 0 {
		added = list.Get(0)
		edits = append(edits, edit{"shortened", func(m protoreflect.Message) { m.Mutable(field).List().Truncate(list.Len() - 1) }})
		for i, value := range near(added) {
			edits = append(edits, edit{fmt.Sprint("changed ", i), func(m protoreflect.Message) { m.Mutable(field).List().Set(0, value) }})
		}
	}
	return append(edits, edit{"lengthened", func(m protoreflect.Message) { m.Mutable(field).List().Append(added) }})
}

func editsWithin(message protoreflect.Message, field protoreflect.FieldDescriptor) (edits []edit) {
	if field.Message() == nil || !message.Has(field) {
		return nil
	}
	inner := func(m protoreflect.Message) protoreflect.Message {
		if field.IsList() {
			return m.Get(field).List().Get(0).Message()
		}
		return m.Get(field).Message()
	}
	for _, e := range editsOf(inner(message)) {
		edits = append(edits, edit{e.name, func(m protoreflect.Message) { e.make(inner(m)) }})
	}
	return edits
}

// near returns values that differ a little from one, or none for a message.
func near(value protoreflect.Value) (values []protoreflect.Value) {
	var others []any
	switch v := value.Interface().(type) {
	case bool:
		others = []any{!v}
	case uint32:
		others = []any{v + 1, v - 1}
	case uint64:
		others = []any{v + 1, v - 1}
	case int64:
		others = []any{v + 1, v - 1, v + 1e9}
	case protoreflect.EnumNumber:
		others = []any{v + 1}
	case string:
		others = []any{v + "x"}
	case []byte:
		others = []any{append(slices.Clone(v), 0)}
		if len(v) > 0 {
			others = append(others, append([]byte{v[0] ^ 1}, v[1:]...))
		}
	}
	for _, other := range others {
		values = append(values, protoreflect.ValueOf(other))
	}
	return values
}

// testEveryField has the ledger sign each small change to a complete poll and to failed ones.
// Many are harmless. It is for the two verifiers to agree on which.
func (f *fixture) testEveryField(t *testing.T) {
	bugtest.Heavy(t)
	for ending, end := range map[string]func(*forgery){
		"complete":  func(*forgery) {},
		"timed out": func(g *forgery) { g.fail(api.Failure_FAILURE_DECRYPTION_TIMEOUT, 1, 2) },
		"no voters": func(g *forgery) { g.end(api.Failure_FAILURE_TOO_FEW_BALLOTS, stop{3, false}, nil) },
		"no key":    func(g *forgery) { g.end(api.Failure_FAILURE_KEYGEN_TIMEOUT, stop{1, false}, []uint32{1, 2}) },
	} {
		model := f.forge()
		end(model)
		for i, part := range model.logged() {
			for _, e := range editsOf(part.ProtoReflect()) {
				t.Run(fmt.Sprint(ending, ": ", part.ProtoReflect().Descriptor().Name(), " ", e.name), func(t *testing.T) {
					g := f.forge()
					end(g)
					e.make(g.logged()[i].ProtoReflect())
					if !g.canResign() {
						return
					}
					g.writeJSON("poll.json", g.job)
					t.Log(opinionOf(g.examine(t, audit.Options{})).Verdict) // which also goes on the docket
				})
			}
		}
	}
}

// logged returns the milestones, and one batch.
func (g *forgery) logged() []proto.Message {
	parts := []proto.Message{g.job.Requested, g.job.Drawn, g.job.Keyed, g.job.Sealed, g.job.Closed, g.job.Final, g.job.Payment}
	if len(g.batches) > 0 {
		parts = append(parts, g.batches[1])
	}
	return slices.DeleteFunc(parts, func(part proto.Message) bool { return !part.ProtoReflect().IsValid() })
}

// canResign is resign for a forgery that may be too broken for it.
func (g *forgery) canResign() (did bool) {
	defer func() { did = recover() == nil }()
	g.resign()
	return true
}
