package api

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The API's JSON is that of Protocol Buffers, but for the values that people copy and compare,
// which are 64 hexadecimal digits here as everywhere else.
//
// protojson cannot be told so. But 64 such digits are also the base64 of 48 bytes, so a
// field holds those 48 bytes while protojson writes or reads it.
const hexSize = 32

// IsHex reports whether JSON has a field in hexadecimal: a public key, the network's id, or a ballot's fingerprint.
func IsHex(field protoreflect.FieldDescriptor) bool {
	if field.Kind() != protoreflect.BytesKind || field.IsList() {
		return false
	}
	switch field.Name() {
	case "account", "from", "identity", "keeper", "operator", "publisher", "registrar", "requester", "signer", "to":
		return true
	case "network", "ballot_digest":
		return true
	}
	switch field.FullName() {
	case "quorumglass.v1.Gateway.key", "quorumglass.v1.Trouble.gateway", "quorumglass.v1.Row.digest":
		return true
	}
	return false
}

// ToJSON writes a message as the API does. With an indent, each field has a line of its own.
func ToJSON(message proto.Message, indent string) ([]byte, error) {
	// The message may be shared, so it is copied; but the largest ones have nothing to change.
	if len(hexFields(message.ProtoReflect())) > 0 {
		message = proto.Clone(message)
	}
	for _, f := range hexFields(message.ProtoReflect()) {
		if len(f.get()) == hexSize {
			disguised, _ := base64.StdEncoding.DecodeString(hex.EncodeToString(f.get()))
			f.set(disguised)
		}
	}
	return protojson.MarshalOptions{Indent: indent}.Marshal(message)
}

// FromJSON undoes [ToJSON], and refuses a field that the message does not have.
func FromJSON(data []byte, message proto.Message) error {
	return fromJSON(protojson.UnmarshalOptions{}, data, message)
}

// FromLaterJSON is [FromJSON] for a text that may have fields which this version does not know.
func FromLaterJSON(data []byte, message proto.Message) error {
	return fromJSON(protojson.UnmarshalOptions{DiscardUnknown: true}, data, message)
}

func fromJSON(options protojson.UnmarshalOptions, data []byte, message proto.Message) error {
	if err := options.Unmarshal(data, message); err != nil {
		return err
	}
	for _, f := range hexFields(message.ProtoReflect()) {
		digits := base64.StdEncoding.EncodeToString(f.get())
		value, err := hex.DecodeString(digits)
		if err != nil || len(value) != hexSize || digits != strings.ToLower(digits) {
			return fmt.Errorf("%s must be 64 hexadecimal digits, in lower case", f.field.JSONName())
		}
		f.set(value)
	}
	return nil
}

type hexField struct {
	message protoreflect.Message
	field   protoreflect.FieldDescriptor
}

func (f hexField) get() []byte  { return f.message.Get(f.field).Bytes() }
func (f hexField) set(b []byte) { f.message.Set(f.field, protoreflect.ValueOfBytes(b)) }

// hexFields finds those that are set, at any depth. The API has no maps.
func hexFields(message protoreflect.Message) (found []hexField) {
	for field, value := range message.Range {
		switch {
		case IsHex(field):
			found = append(found, hexField{message, field})
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				found = append(found, hexFields(value.List().Get(i).Message())...)
			}
		default:
			found = append(found, hexFields(value.Message())...)
		}
	}
	return found
}
