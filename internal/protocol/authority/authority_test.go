package authority

import (
	"crypto/ed25519"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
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
