package price_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// These are the examples in docs/settings.md.
func TestPricesOnAnEmptyNetwork(t *testing.T) {
	for _, test := range []struct {
		members, threshold, voters uint32
		days                       int64
		gateways                   int
		fee, charge                uint64
	}{
		{11, 6, 30, 1, 2, 165, 163},
		{11, 6, 1000, 7, 2, 825, 223},
		{11, 6, 50_000, 7, 2, 3520, 2824},
		{11, 6, 50_000, 7, 6, 3520, 6395},
		{32, 32, 30, 1, 2, 480, 525},
	} {
		spec := &api.JobSpec{
			Questions: []*api.Question{{Options: []string{"a", "b"}, Min: 1, Max: 1}}, Registrar: make([]byte, 32),
			Committee: test.members, Threshold: test.threshold, MaxVoters: test.voters, MaxWeight: uint64(test.voters),
			ClosesMs: test.days*price.DayMs - 60_000, KeygenWindowMs: 60_000, DecryptWindowMs: 60_000,
		}
		params, err := records.Params(bfv.Standard, spec)
		if err != nil {
			t.Fatal(err)
		}
		s, room := genesis.Recommended(), price.RoomOf(spec, params, test.gateways, 2000)
		holds := price.EndsBy(spec) + genesis.DefaultRetention.Milliseconds()
		if fee, charge := price.LeastFee(s, spec, 0), price.Charge(s, room, holds, price.Load{Operators: 2000}); fee != test.fee || charge != test.charge {
			t.Errorf("%+v: the fee is %d and the charge %d, for %+v", test, fee, charge, room)
		}
	}
}

func TestNoPriceOverflows(t *testing.T) {
	const most = 1<<53 - 1
	year := (365 * 24 * time.Hour).Milliseconds()
	if fee := price.LeastFee(genesis.Settings{SeatFee: most}, &api.JobSpec{Committee: 32, ClosesMs: year}, 0); fee != price.Unpayable {
		t.Errorf("the fee is %d", fee)
	}
	for _, s := range []genesis.Settings{{MemberCharge: most}, {LedgerCharge: most}, {DrawCharge: 1, DoublingPolls: 1}, {DrawCharge: 3, DoublingLedgerGiB: 1}} {
		if charge := price.Charge(s, price.Room{Ledger: 1 << 40, Members: 1 << 50}, year, price.Load{OpenPolls: 64}); charge < 1<<63 {
			t.Errorf("%+v: the charge is %d, which an account could hold", s, charge)
		}
	}
}

func TestALockIsChargedForAllThatItAddsToTheLedger(t *testing.T) {
	secret, err := bfv.GenerateOperatorSecret(bfv.Standard, [32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	priced := func(lockKey []byte) (*bfv.Params, price.Room, uint64) {
		spec := &api.JobSpec{
			Version: records.Version, Questions: []*api.Question{{Options: []string{"a", "b"}, Min: 1, Max: 1}}, Registrar: make([]byte, 32), LockKey: lockKey,
			Committee: 21, Threshold: 11, MaxVoters: 30, MaxWeight: 30, ClosesMs: price.DayMs, KeygenWindowMs: 60_000, DecryptWindowMs: 60_000,
		}
		params, err := records.ParamsOf(bfv.Standard, 1, spec)
		if err != nil {
			t.Fatal(err)
		}
		room := price.BoxedRoomOf(spec, params, 4, 100)
		return params, room, price.Charge(genesis.Recommended(), room, genesis.DefaultRetention.Milliseconds(), price.Load{Operators: 100})
	}
	key := secret.PublicFor(bfv.V3).Bytes()
	open, openRoom, openCharge := priced(nil)
	locked, room, charge := priced(key)

	slices := 11 * (locked.MaxDealingSize() - open.MaxDealingSize())
	release := bfv.Standard.ReleaseSize() + locked.PadSize()
	want := openRoom.Plus(price.Room{Ledger: uint64(slices + 2*len(key) + release)})
	if slices <= 0 || room != want || charge <= openCharge {
		t.Errorf("it takes %+v, not %+v, and costs %d against %d with no lock", room, want, charge, openCharge)
	}
}
