package api

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

var someKey = bytes.Repeat([]byte{0xfb, 0x0f}, 16)

func TestKeysAreHexadecimalInJSON(t *testing.T) {
	answer := &GetJobResponse{Key: someKey, Job: &Job{
		Requested: &Requested{Requester: someKey, Gateways: []*Gateway{{Key: someKey}}, Spec: &JobSpec{Registrar: someKey}},
		Drawn:     &Drawn{Committee: []*Member{{Operator: someKey}}},
	}}
	before := proto.Clone(answer)
	text, err := ToJSON(answer, "")
	if err != nil || !proto.Equal(answer, before) {
		t.Fatalf("%v, and the message is now %v", err, answer)
	}
	// The poll's key, which ballots are encrypted to, is nobody's name.
	if strings.Count(string(text), hex.EncodeToString(someKey)) != 4 || strings.Count(string(text), base64.StdEncoding.EncodeToString(someKey)) != 1 {
		t.Errorf("got %s", text)
	}
	read := new(GetJobResponse)
	if err := FromJSON(text, read); err != nil || !proto.Equal(read, answer) {
		t.Errorf("read back %v, %v", read, err)
	}
}

func TestNoOtherFormOfAKeyIsRead(t *testing.T) {
	digits := hex.EncodeToString(someKey)
	for _, form := range []string{base64.StdEncoding.EncodeToString(someKey), strings.ToUpper(digits), digits[4:], digits + "0000", "g" + digits[1:]} {
		err := FromLaterJSON(fmt.Appendf(nil, `{"account": %q}`, form), new(GetAccountRequest))
		if err == nil || !strings.Contains(err.Error(), "account must be 64 hexadecimal digits") {
			t.Errorf("%s: %v", form, err)
		}
	}
}

func FuzzJSON(f *testing.F) {
	f.Add(fmt.Appendf(nil, `{"requester": "%x", "gateways": [{"key": "%[1]x"}], "digest": "AAAA"}`, someKey))
	f.Fuzz(func(t *testing.T, text []byte) {
		first, second := new(Requested), new(Requested)
		if FromJSON(text, first) != nil {
			return
		}
		again, err := ToJSON(first, " ")
		if err != nil || FromJSON(again, second) != nil || !proto.Equal(first, second) {
			t.Errorf("%s became %s, %v", text, again, err)
		}
	})
}
