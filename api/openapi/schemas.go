package main

import (
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/api"
)

// schemas gathers, by name, the JSON form of each message and enum that a call can reach.
type schemas map[string]object

func ref(name string) object { return object{"$ref": "#/components/schemas/" + name} }

func (s schemas) message(message *protogen.Message) object {
	name := message.GoIdent.GoName
	if s[name] != nil {
		return ref(name)
	}
	properties := object{}
	// Set before the fields are visited, which may lead back here.
	s[name] = explained(object{"type": "object", "properties": properties}, message.Comments)
	for _, field := range message.Fields {
		properties[field.Desc.JSONName()] = explained(s.field(field), field.Comments)
	}
	return ref(name)
}

func (s schemas) field(field *protogen.Field) object {
	switch {
	case api.IsHex(field.Desc):
		return object{"type": "string", "pattern": "^[0-9a-f]{64}$"}
	case field.Desc.IsMap():
		return object{"type": "object", "additionalProperties": s.value(field.Message.Fields[1])}
	case field.Desc.IsList():
		return object{"type": "array", "items": s.value(field)}
	}
	return s.value(field)
}

// value follows https://protobuf.dev/programming-guides/json, for the kinds that the API uses.
func (s schemas) value(field *protogen.Field) object {
	switch kind := field.Desc.Kind(); kind {
	case protoreflect.MessageKind:
		return s.message(field.Message)
	case protoreflect.EnumKind:
		return s.enum(field.Enum)
	case protoreflect.BoolKind:
		return object{"type": "boolean"}
	case protoreflect.StringKind:
		return object{"type": "string"}
	case protoreflect.BytesKind:
		return object{"type": "string", "format": "byte"}
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		return object{"type": "integer", "format": "int32"}
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return object{"type": "integer", "format": "int64", "minimum": 0}
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		return object{"type": "string", "format": "int64"}
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return object{"type": "string", "format": "uint64"}
	case protoreflect.DoubleKind:
		return object{"type": "number"}
	default:
		panic("no JSON form is known for " + kind.String())
	}
}

func (s schemas) enum(enum *protogen.Enum) object {
	var names []protoreflect.Name
	for _, value := range enum.Values {
		names = append(names, value.Desc.Name())
	}
	s[enum.GoIdent.GoName] = explained(object{"type": "string", "enum": names}, enum.Comments)
	return ref(enum.GoIdent.GoName)
}

// explained gives o a declaration's comments as its description.
func explained(o object, comments protogen.CommentSet) object {
	words := strings.Fields(string(comments.Leading + comments.Trailing))
	if len(words) > 0 {
		o["description"] = strings.Join(words, " ")
	}
	return o
}
