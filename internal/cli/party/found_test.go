package party

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/rendezvous"
)

// A tampered exchange lets a liar on the way change what one party sends and hears.
type tampered struct {
	rendezvous.Exchange
	send func([]byte) []byte
	hear func([][]byte) [][]byte
}

func (e tampered) Round(ctx context.Context, message []byte) ([][]byte, error) {
	if e.send != nil {
		message = e.send(message)
	}
	all, err := e.Exchange.Round(ctx, message)
	if err == nil && e.hear != nil {
		all = e.hear(slices.Clone(all))
	}
	return all, err
}

func swapping(old, changed string) func([]byte) []byte {
	return func(text []byte) []byte { return bytes.ReplaceAll(text, []byte(old), []byte(changed)) }
}

func each(change func([]byte) []byte) func([][]byte) [][]byte {
	return func(all [][]byte) [][]byte {
		for i := range all {
			all[i] = change(all[i])
		}
		return all
	}
}

type outcome struct {
	founded
	folder folder
	err    error
}

// holdFounding has four parties, of whom the last is lied to.
func holdFounding(t *testing.T, lie tampered) []outcome {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	invitation, agreed := rendezvous.Invite(listener.Addr().String()), terms{Network: "Valley", Parties: 4, Profile: "toy"}
	outcomes := make([]outcome, agreed.Parties)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var guests sync.WaitGroup
	take := func(i int, exchange rendezvous.Exchange, given *terms) {
		dir, err := os.MkdirTemp("", "party") // the test's own has its name in it, which is no plain path
		if err != nil {
			t.Error(err)
		}
		t.Cleanup(func() { os.RemoveAll(dir) })
		s := site{name: fmt.Sprint("Party", i), address: fmt.Sprintf("p%d.example:7400", i), url: fmt.Sprintf("https://p%d.example", i), admin: "127.0.0.1:9400"}
		o := &outcomes[i]
		o.folder = folder(dir)
		o.err = s.create(o.folder, func(m member) (err error) {
			o.founded, err = found(ctx, exchange, o.folder, hello{m, given})
			return err
		})
		exchange.End(o.err)
	}
	for i := 1; i < len(outcomes); i++ {
		exchange := rendezvous.Join(invitation, func(error) {})
		if i == len(outcomes)-1 {
			lie.Exchange = exchange
			exchange = lie
		}
		guests.Go(func() { take(i, exchange, nil) })
	}
	if take(0, rendezvous.Host(listener, invitation, agreed.Parties, agreed.admitting(io.Discard)), &agreed); outcomes[0].err != nil {
		cancel() // a guest who has not heard would go on trying
	}
	guests.Wait()
	return outcomes
}

func TestAllFoundOneNetworkAndSignItsNames(t *testing.T) {
	outcomes := holdFounding(t, tampered{})
	for _, o := range outcomes {
		if o.err != nil {
			t.Fatal(o.err)
		}
		if o.genesis.ID() != outcomes[0].genesis.ID() || len(o.names.Signatures) != 4 || o.names.Settings.Text() != outcomes[0].names.Settings.Text() {
			t.Errorf("party %d has another network, or other names", o.number)
		}
		if text := string(o.genesis.Marshal()); strings.Contains(text, "Party") || strings.Contains(text, "parties") {
			t.Errorf("version 3.1 would refuse this genesis: %s", text)
		}
	}
}

// Names are not in the genesis, so the first two lies would leave the id as it is.
func TestAPartyThatIsLiedToPrintsNoID(t *testing.T) {
	for name, lie := range map[string]tampered{
		"another's name":            {hear: each(swapping("Party1", "Mallory"))},
		"its own name, to the rest": {send: swapping("Party3", "Mallory"), hear: each(swapping("Mallory", "Party3"))},
		"its own name":              {hear: each(swapping("Party3", "Mallory"))},
		"a gateway":                 {hear: each(swapping("https://p1.", "https://evil."))},
		"the funds":                 {hear: each(swapping(`"funds":null`, `"funds":[{"key":"`+strings.Repeat("ab", 32)+`","balance":1}]`))},
		"a party that is hidden": {hear: func(all [][]byte) [][]byte {
			return slices.DeleteFunc(all, func(m []byte) bool { return bytes.Contains(m, []byte("Party1")) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			o := holdFounding(t, lie)[3]
			if left, _ := os.ReadDir(string(o.folder)); o.err == nil || len(left) > 0 {
				t.Errorf("it ends with %v, and keeps %v", o.err, left)
			}
		})
	}
}

func TestAFolderInUseIsLeftAlone(t *testing.T) {
	f := folder(t.TempDir())
	if err := os.WriteFile(f.path(keeperKey), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	err := site{name: "A", address: "a.example:7400", url: "https://a.example", admin: "127.0.0.1:9400"}.create(f, func(member) error { return io.EOF })
	if _, gone := os.Stat(f.path(keeperKey)); err == nil || !strings.Contains(err.Error(), "not empty") || gone != nil {
		t.Errorf("got %v, and of its key %v", err, gone)
	}
}

func FuzzHello(f *testing.F) {
	f.Add([]byte(`{"member":{"name":"A","address":"a:1","url":"https://a"},"terms":{"parties":4}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if (terms{}).admitting(io.Discard)([][]byte{text}, text) == nil {
			t.Error("one party was admitted twice")
		}
	})
}
