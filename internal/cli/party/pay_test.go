package party

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A testPurse makes each write once, as the ledger does. One of its steps ends in an interruption, after it has had its effect.
type testPurse struct {
	coins       uint64
	got         map[byte]uint64
	made        map[string]bool
	step, stops int
}

func (p *testPurse) next() error {
	if p.step++; p.step == p.stops {
		return context.Canceled
	}
	return nil
}

func (p *testPurse) balance(context.Context) (uint64, error) { return p.coins, p.next() }

func (p *testPurse) sign(_ context.Context, to genesis.Hex, amount uint64) ([]byte, error) {
	return fmt.Appendln(nil, to[0], amount, p.step), p.next()
}

func (p *testPurse) settle(_ context.Context, write []byte) (uint64, error) {
	var to byte
	var amount uint64
	if _, err := fmt.Sscan(string(write), &to, &amount); err != nil || amount == 0 || (amount > p.coins && !p.made[string(write)]) {
		return 0, api.Refuse(api.Reason_REASON_MALFORMED, "%d cannot be paid", amount)
	}
	if !p.made[string(write)] {
		p.made[string(write)], p.coins, p.got[to] = true, p.coins-amount, p.got[to]+amount
	}
	return 0, p.next()
}

func owe(t *testing.T, coins uint64, stops int) (path string, _ *testPurse) {
	path = filepath.Join(t.TempDir(), newcomerFile)
	must(0, os.WriteFile(path, encode(member{Party: genesis.Party{Operator: []byte{1}}, Account: []byte{2}}), 0o644))
	return path, &testPurse{coins: coins, got: map[byte]uint64{}, made: map[string]bool{}, stops: stops}
}

func TestANewcomerIsPaidOnceWhereverThePayingIsStopped(t *testing.T) {
	for stops := 1; stops <= 6; stops++ {
		path, purse := owe(t, 2000, stops)
		if err := payGift(t.Context(), path, purse); !errors.Is(err, context.Canceled) {
			t.Fatalf("step %d was to be stopped, and it ended with %v", stops, err)
		}
		if err := errors.Join(payGift(t.Context(), path, purse), payGift(t.Context(), path, purse)); err != nil || purse.got[1] != 100 || purse.got[2] != 100 {
			t.Errorf("stopped at step %d, it paid %v: %v", stops, purse.got, err)
		}
	}
}

func TestAnOperatorWithNoCoinsLeftGivesNothingAndGoesOn(t *testing.T) {
	path, purse := owe(t, 2000, 3)
	_ = payGift(t.Context(), path, purse) // stopped after the first transfer
	purse.coins = 0
	if err := payGift(t.Context(), path, purse); err == nil {
		t.Fatal("the second transfer was not refused")
	}
	if err := payGift(t.Context(), path, purse); err != nil || purse.got[1] != 100 || purse.got[2] != 0 {
		t.Errorf("it paid %v: %v", purse.got, err)
	}
}
