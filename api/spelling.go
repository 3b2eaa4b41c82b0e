package api

import (
	"bytes"
	"encoding/json"
	"reflect"

	"google.golang.org/protobuf/proto"
)

// IsSpeltAs reports whether a text that [FromJSON] has read is the message's own, but for white space, escapes and
// the order of names. Readers of JSON differ on all the other ways to spell a message.
func IsSpeltAs(data []byte, message proto.Message) bool {
	plain, err := ToJSON(message, "")
	return err == nil && sameJSON(data, plain)
}

// sameJSON takes sound JSON. An export differs from the API's spelling only in white space, which is far quicker to see.
func sameJSON(a, b []byte) bool {
	var shortA, shortB bytes.Buffer
	if json.Compact(&shortA, a) == nil && json.Compact(&shortB, b) == nil && bytes.Equal(shortA.Bytes(), shortB.Bytes()) {
		return true
	}
	return reflect.DeepEqual(valueOf(a), valueOf(b))
}

// valueOf takes sound JSON, and keeps its numbers as they are written.
func valueOf(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	decoder.Decode(&value)
	return value
}
