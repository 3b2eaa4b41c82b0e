package party

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/rendezvous"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A vacancy is a network of four that has lost party 1, and a newcomer.
type vacancy struct {
	network
	staying  []outcome
	folder   folder
	newcomer member
}

func newVacancy(t *testing.T) *vacancy {
	parties := holdFounding(t, tampered{})
	dir := must(os.MkdirTemp("", "party"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	v := &vacancy{staying: parties[1:], folder: folder(dir)}
	v.eras, v.inForce = must(era.Open(parties[0].genesis)), evidence.Settings{Number: 1, Settings: parties[0].names.Settings}
	s := site{name: "New", address: "new.example:7400", url: "https://new.example", admin: "127.0.0.1:9400"}
	must(0, s.create(v.folder, func(m member) error { v.newcomer = m; return nil }))
	return v
}

func (v *vacancy) offer() claim { return claim{v.id(), 1, &v.newcomer, time.Now().UnixMilli()} }

func (v *vacancy) planned() *genesis.Genesis {
	return must(must(v.plan(v.offer())).Ceremony(v.present()))
}

// hold plays a replacement up to its signatures. It returns the folder of the party that is lied to, and how that one ended.
func (v *vacancy) hold(t *testing.T, lie func(rendezvous.Exchange) rendezvous.Exchange) (f folder, ended error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	invitation := rendezvous.Invite(listener.Addr().String())
	var guests sync.WaitGroup
	for i, party := range v.staying {
		guests.Go(func() {
			honest := rendezvous.Join(invitation, func(error) {})
			exchange := honest
			if i == 0 {
				exchange = lie(honest)
			}
			r, err := v.draft(t.Context(), exchange, party.folder, claim{Network: v.id(), Seat: party.number})
			if err == nil {
				err = r.sign(t.Context(), exchange, party.folder, must(keyfile.Read(party.folder.path(keeperKey))))
			}
			if honest.End(nil); i == 0 {
				f, ended = party.folder, err
			}
		})
	}
	host := rendezvous.Host(listener, invitation, 4, v.admitting(io.Discard))
	r, err := v.draft(t.Context(), host, v.folder, v.offer())
	if err == nil {
		err = r.vouch(t.Context(), host, must(keyfile.Read(v.folder.path(keeperKey))))
	}
	if host.End(err); err != nil {
		t.Fatal(err)
	}
	guests.Wait()
	return f, ended
}

func TestOnlyAnAccountThatTheNewcomerHasSignedForIsPaid(t *testing.T) {
	for _, lies := range []bool{false, true} {
		v := newVacancy(t)
		want, change := v.newcomer.Account, swapping("", "")
		if lies {
			want, change = v.newcomer.Operator, swapping(fmt.Sprintf("%x", []byte(v.newcomer.Account)), strings.Repeat("ab", 32))
		}
		f, err := v.hold(t, func(e rendezvous.Exchange) rendezvous.Exchange { return tampered{Exchange: e, hear: each(change)} })
		if got := must(decode[gift](must(os.ReadFile(f.path(handoverFolder, newcomerFile))))); err != nil || !bytes.Equal(got.Account, want) {
			t.Errorf("with a liar on the way: %v; it would pay %x, and not %x (%v)", lies, got.Account, want, err)
		}
	}
}

// A hungUp exchange sends a party's signature, and gives it no answer.
type hungUp struct{ rendezvous.Exchange }

func (e hungUp) Round(ctx context.Context, message []byte) ([][]byte, error) {
	all, err := e.Exchange.Round(ctx, message)
	if _, notSigned := decode[signature](message); notSigned == nil {
		return nil, context.Canceled
	}
	return all, err
}

func TestAPartyThatIsStoppedOnceItHasSignedWaitsForTheEra(t *testing.T) {
	v := newVacancy(t)
	v.moved = map[int]string{2: "127.0.0.1:1", 3: "127.0.0.1:2", 4: "127.0.0.1:3"}
	v.newcomer.Address = "127.0.0.1:4"
	f, err := v.hold(t, func(e rendezvous.Exchange) rendezvous.Exchange { return hungUp{e} })
	if err == nil {
		t.Fatal("it was not stopped")
	}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	var said strings.Builder
	if err := f.seat(ctx, &said, v.present(), 0); !strings.Contains(said.String(), "yet to submit") {
		t.Errorf("run again, it says %q, and ends with %v", &said, err)
	}
}

func TestALeaversGatewayGoesThoughItsKeyHasChanged(t *testing.T) {
	v := newVacancy(t)
	for i := range 2 { // the leaver's, and that of a party which stays
		v.inForce.Gateways = slices.Clone(v.inForce.Gateways)
		v.inForce.Gateways[i].Key = bytes.Repeat([]byte{byte(i + 1)}, ed25519.PublicKeySize)
	}
	leavers := v.inForce.Gateways[0].URL
	v.inForce.Gateways = append(v.inForce.Gateways, genesis.Gateway{Key: bytes.Repeat([]byte{9}, ed25519.PublicKeySize), URL: "https://stray.example"})
	next := v.planned()
	var said strings.Builder
	v.writeStrayGateways(&said, next.Settings)
	if len(next.Gateways) != 5 || strings.Contains(next.Settings.Text(), leavers) || strings.Count(said.String(), "\n") != 1 || !strings.Contains(said.String(), "stray.example") {
		t.Errorf("the gateways are %v, and it says %q", next.Gateways, &said)
	}
}

func TestACharterHasEachReplicaWhereItIsNow(t *testing.T) {
	v := newVacancy(t)
	v.moved = map[int]string{1: "leaver.example:7400", 3: "moved.example:7400"}
	if seats := v.planned().Replicas; seats[0].Address != v.newcomer.Address || seats[2].Address != v.moved[3] {
		t.Errorf("the seats are %v", seats)
	}
}

func TestANewcomerStakesWhatTheNetworkNowTakes(t *testing.T) {
	v := newVacancy(t)
	must(0, v.folder.setStake(5000))
	if settings := string(must(os.ReadFile(v.folder.path("operator.conf")))); strings.Count(settings, "stake") != 1 || !strings.Contains(settings, "stake = 5000\n") {
		t.Errorf("its settings are %q", settings)
	}
}

func TestAnOperatorThatHasLeftIsNotStarted(t *testing.T) {
	v := newVacancy(t)
	must(0, os.WriteFile(v.folder.path(operator, "keys", "left"), nil, 0o600))
	ctx, stop := context.WithCancel(t.Context())
	stop() // so that no node is
	var said strings.Builder
	if err := v.folder.run(ctx, &said); err != nil || !strings.Contains(said.String(), "has left the network") {
		t.Errorf("it says %q, and ends with %v", &said, err)
	}
}
