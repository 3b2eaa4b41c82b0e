package authority

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Version 2.0 refuses a command with a field that it does not know, even in a part that it
// would not use. If this build took that command, a liar could give the two different logs.
func TestAFieldOfTheSecondEditionCannotHideBesideASignedWrite(t *testing.T) {
	c := new(Checker)
	_, key, _ := ed25519.GenerateKey(nil)
	signed, _ := records.SignWrite(key, c.network, time.Now(), &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}})
	for _, replaces := range []bool{false, true} {
		unused := &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Replaces: replaces}}}
		data, _ := proto.Marshal(&rulespb.Command{Kind: &rulespb.Command_Write{Write: &rulespb.Write{Signed: signed, Write: unused}}})
		if _, err := c.Decode(data); (err != nil) != replaces {
			t.Errorf("with the field %v: %v", replaces, err)
		}
	}
}

// Version 3.1 finds a field that it does not know only by the command's size. A list of one that is not packed takes
// a byte less than it should, so a liar can make room for such a field. Every build must then read what 3.1 does.
func TestAFieldOfTheFifthEditionThatVersion31PassesOverIsPassedOver(t *testing.T) {
	field := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
	}
	shardOut := protowire.AppendVarint(protowire.AppendTag(nil, 5, protowire.VarintType), 1)
	service := (&api.Beat{}).ProtoReflect().Descriptor().Fields().ByName("service").Number()
	short := func(count int) []byte { return bytes.Repeat(field(1, field(service, shardOut)), count) }
	beats := func(parts ...[]byte) []byte { return field(101, parts...) }
	crowded, work := field(1, field(service, field(300, []byte{1}))), field(300)

	for name, c := range map[string]struct {
		data  []byte
		beats int
	}{
		"a crowded shard":       {beats(short(4), crowded), 5},
		"work after the beats":  {slices.Concat(beats(short(3)), work), 3},
		"work that is not read": {slices.Concat(beats(short(4)), field(300, []byte{0xff})), 4},
		// 3.1 joins the two lists of beats, which then have the wrong size.
		"work between them": {slices.Concat(beats(field(1)), work, beats(short(8))), 0},
	} {
		command, err := new(Checker).Decode(c.data)
		if len(command.GetBeats().GetBeats()) != c.beats || (err != nil) != (c.beats == 0) || (err == nil && records.NeedsEdition(genesis.FifthEdition, command)) {
			t.Errorf("%s: got %v, %v; want %d beats", name, command, err, c.beats)
		}
	}
}

func TestACommandInAnotherEncodingIsSaidToBePadded(t *testing.T) {
	own, _ := Encode(&rulespb.Command{Kind: &rulespb.Command_Beats{Beats: &rulespb.Beats{Beats: []*api.Beat{{TimeMs: 1, LogRead: 2}}}}})
	swapped := slices.Concat(own[:len(own)-4], own[len(own)-2:], own[len(own)-4:len(own)-2])
	for data, want := range map[string]bool{string(own): false, string(swapped): true} {
		if command, padded, err := new(Checker).DecodeEntry([]byte(data)); err != nil || padded != want || command.GetBeats().Beats[0].TimeMs != 1 {
			t.Errorf("%x gives %v, padded %t, %v", data, command, padded, err)
		}
	}
}
