package nodecmd

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestBugTurningWidePollsOffWhileOneIsOpenIsCalledUnsettled(t *testing.T) {
	if bugtest.Open(t, `the verdict is .*it is not known yet.*needs allow-wide-polls`) {
		return
	}
	config := bubble.Config{Genesis: func(g *genesis.Genesis) { g.AllowWidePolls = true }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		wide := n.Spec(time.Hour)
		wide.Groups, wide.GroupMinimum = []string{"North", "South"}, 3
		for i := range 97 {
			wide.Questions[0].Options = append(wide.Questions[0].Options, fmt.Sprint(i))
		}
		n.Request(wide)
		key, err := keyfile.Read(filepath.Join(n.Dir, n.Replicas[0].Name, "keeper.key"))
		if err != nil {
			t.Fatal(err)
		}
		settings := n.Genesis.Settings
		settings.AllowWidePolls = false
		amendment := &api.Amendment{Number: 1, Settings: settings.Text()}
		amendment.Signatures = []*api.Amendment_Signature{{Replica: 1, Signature: ed25519.Sign(key, records.AmendmentMessage(n.Genesis.ID(), amendment))}}
		if err = n.Client.Amend(n.Context(), amendment); err == nil {
			t.Fatal("the settings were taken")
		}
		if got := command.Judge(err); got.Code != command.ExitRefused {
			t.Errorf("the verdict is %+v", got)
		}
	})
}
