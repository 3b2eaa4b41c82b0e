package nodecmd

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestKeepersAddMoveAndCloseAShard(t *testing.T) {
	t.Parallel()
	binary, home, place := devnettest.Binary(t), t.TempDir(), devnet.PrivatePorts()
	s := clitest.On(t, binary, devnettest.Start(t, devnet.Config{Binary: binary, Shards: 1, Gateways: 1, Address: place}))
	keeperKey := " --key " + filepath.Join(s.Network.Dir, "replica-1", "keeper.key")
	amend := func(changes string) {
		s.Run("settings propose change.json " + changes)
		s.Run("settings sign change.json" + keeperKey)
		s.Run("settings submit change.json")
	}
	address, err := place(&devnet.Node{Kind: devnet.Box})
	if err != nil {
		t.Fatal(err)
	}
	key := strings.TrimSpace(s.Run("key new " + filepath.Join(home, "identity.key")))
	serve := fmt.Sprintf("box --keys %s --listen %s --data ", home, address)

	s.Refused(command.ExitUsage, "has not signed", "settings propose change.json --add-box "+s.Run("settings sign-box 2 "+key+" "+address+keeperKey))
	s.Refused(command.ExitUsage, "want KEY,ADDRESS,SIGNATURE", "settings propose change.json --add-box "+key)
	s.Refused(command.ExitUsage, "every shard is closed", "settings propose change.json --close-shard 0")
	s.Refused(command.ExitUsage, "there is no shard 1", "settings propose change.json --close-shard 1")
	s.Refused(command.ExitUsage, "no box with the key", "settings propose change.json --move-box "+key+","+address)
	amend("--add-box " + s.Run("settings sign-box 1 "+key+" "+s.Network.Boxes[0].Address+keeperKey))
	amend("--close-shard 0 --move-box " + key + "," + address)
	if shown := strings.Join(strings.Fields(s.Run("settings show")), " "); !strings.Contains(shown, "shard 0 closed") || !strings.Contains(shown, "shard 1 open box 1 "+key+","+address) {
		t.Errorf("the settings are: %s", shown)
	}

	s.Network.Boxes[0].Stop()
	if out, err := s.Try(serve + s.Network.Boxes[0].DataDir); err == nil || !strings.Contains(out, "another box's") {
		t.Errorf("in another box's folder: %v: %s", err, out)
	}
	box := s.Command(t.Context(), serve+filepath.Join(home, "data"))
	if err := box.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { box.Wait() })
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		if out, err := s.Try("doctor --keys " + home); err == nil && strings.Contains(out, "level; it has read") {
			break
		} else if err == nil || time.Now().After(deadline) {
			t.Fatalf("the doctor must fail until the new box is level, and no longer: %v: %s", err, out)
		}
	}
	if _, err := os.Stat(s.Network.Ledgers[0].BoxDir); err == nil {
		t.Error("a replica that no shard names has made a box's folder")
	}
}

func TestOnlyANetworkFoundedAloneAllowsWidePollsByDefault(t *testing.T) {
	for line, want := range map[string]bool{
		"alone": true, "alone --allow-wide-polls=false": false,
		"plan": false, "plan --allow-wide-polls": true,
	} {
		words := strings.Fields(line)
		if g, err := founded(t, words[0], 1, words[1:]...); err != nil || g.AllowWidePolls != want {
			t.Errorf("found %s: %t, %v", line, g.AllowWidePolls, err)
		}
	}
}
