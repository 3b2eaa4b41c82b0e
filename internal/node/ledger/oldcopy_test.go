package ledger

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The copy is in edition 4, and the present era's charter has settings that only edition 5 knows.
func TestALossFromACopyOfAnEarlierEditionOpens(t *testing.T) {
	t.Parallel()
	gateway := keyfile.Public(newKey()) // edition 5 waits until it is heard from
	c := newCluster(t, 1, func(g *genesis.Genesis) {
		g.Edition, g.Gateways = rules.FourthEdition, []genesis.Gateway{{Key: genesis.Hex(gateway), URL: "https://127.0.0.1:1"}}
	})
	c.payUntilAllHaveSigned()
	balance := c.balance(c.treasury)
	c.stopAll()
	restoreCopy := c.backUp(0, "data")

	opened := make(chan *node, 1)
	c.replicas[0].opened = func(n *node) { opened <- n }
	c.start(0)
	upgraded := <-opened
	c.replicas[0].opened = nil
	upgraded.gatewayEditions.Store(string(gateway), uint32(rules.FifthEdition))
	eventually(t, "edition 5 has begun", func() bool { return upgraded.state.Summary().Edition == rules.FifthEdition })
	named := c.genesis.Settings
	named.Parties, named.DormantAfterMs, named.MinCommittee = []genesis.Party{{Name: "Keeper", Replica: c.genesis.Replicas[0].Key}}, 1000, 2
	c.accept(c.amendment(1, named))
	c.losePayment()
	present := c.apply(c.planFrom(0, c.reports(0)), 0)
	c.start(0)
	c.wantEra(present, 0)

	c.stopAll()
	restoreCopy()
	next := c.apply(c.planFrom(0, c.reports(0)), 0)
	if !present.NeedsFifthEdition() || next.MinCommittee != named.MinCommittee {
		t.Errorf("the settings were\n%s\nand are\n%s", present.Settings.Text(), next.Settings.Text())
	}
	c.start(0)
	c.wantEra(next, 0)
	c.wantBalance(balance, 0)
}
