package rules_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// bob, who has 50, writes until he is refused, and all of it stays remembered.
// alice, who has 1,000, must still be served.
func TestAFloodOfWritesShutsOutItsAuthor(t *testing.T) {
	hop := func(i int) string {
		if i == 0 {
			return "bob"
		}
		return fmt.Sprint("sybil", i)
	}
	for name, next := range map[string]func(c *commands, i int) *rulespb.Command{
		"one account":        func(c *commands, _ int) *rulespb.Command { return c.transfer("bob", "bob", 1) },
		"refused writes":     func(c *commands, _ int) *rulespb.Command { return c.transfer("bob", "bob", 51) },
		"a new account each": func(c *commands, i int) *rulespb.Command { return c.transfer(hop(i), hop(i+1), 50) },
	} {
		t.Run(name, func(t *testing.T) {
			c, state := &commands{profile: bfv.Toy, now: epoch}, newDisk(t).restore(newGenesis(bfv.Toy, 1))
			apply := func(command *rulespb.Command) error {
				defer state.TakeChanges()
				return state.Apply(rules.Entry{Time: c.now, Command: command}).Err
			}
			written := 0
			for ; api.ReasonOf(apply(next(c, written))) != api.Reason_REASON_OVERLOADED; written++ {
				if written > 1<<20 {
					t.Fatal("the remembered writes have no bound")
				}
			}
			err := errors.Join(
				apply(c.transfer("alice", "carol", 10)),
				apply(c.request("alice", c.spec())),
				apply(c.register("op1", 100, 1)),
				apply(c.rotate("op1", 2)),
			)
			if err != nil {
				t.Errorf("after %d writes by bob: %v", written, err)
			}
			if accounts := state.Stats().Accounts; accounts != 3 {
				t.Errorf("%d accounts are in memory, and only 3 hold money", accounts)
			}
			c.now = c.now.Add(time.Minute)
			if err := apply(next(c, written)); api.ReasonOf(err) == api.Reason_REASON_OVERLOADED {
				t.Errorf("once the flood has expired: %v", err)
			}
		})
	}
}
