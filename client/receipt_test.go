package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
)

func TestTheLastReceiptOutlastsTheRetention(t *testing.T) {
	brief := func(g *inner.Genesis) { g.RetentionMs = (30 * time.Second).Milliseconds() }
	bubble.Run(t, bubble.Config{Genesis: brief}, func(t *testing.T, n *bubble.Network) {
		program := client.Over(n.Client)
		poll, links, err := program.Create(n.Context(), n.Treasury, client.Poll{
			Questions: []client.Question{{Text: "Adopt", Kind: client.Motion}}, Voters: make([]client.Voter, 3), Closes: time.Now().Add(20 * time.Second), Committee: 3, Changes: 2,
		})
		must(0, err)
		for changes, link := range links {
			ballot := client.Ballot{Link: link, Answers: [][]int{{0}}, Code: client.NewChangeCode()}
			receipt := must(program.Cast(n.Context(), ballot))
			for range changes {
				receipt = must(program.Change(n.Context(), ballot, receipt))
			}
		}
		n.AwaitStage(poll, api.Stage_STAGE_COMPLETE)
		time.Sleep(time.Minute)
		for changes, link := range links {
			last := new(api.Receipt)
			must(0, api.FromJSON(must(program.LastReceipt(n.Context(), poll, link)), last))
			if turn := last.GetRow().GetRow().GetTurn(); int(turn) != changes {
				t.Errorf("after %d changes, the receipt is of turn %d", changes, turn)
			}
		}
	})
}

func TestAChangeWithNoReceiptOutlastsAnOutageAcrossTheClose(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		program, closes := client.Over(n.Client), time.Now().Add(20*time.Second)
		_, links, err := program.Create(n.Context(), n.Treasury, client.Poll{
			Questions: []client.Question{{Text: "Adopt", Kind: client.Motion}}, Voters: make([]client.Voter, 3), Closes: closes, Committee: 3, Changes: 2,
		})
		must(0, err)
		ballot := client.Ballot{Link: links[0], Answers: [][]int{{0}}, Code: client.NewChangeCode()}
		first := must(program.Cast(n.Context(), ballot))
		time.Sleep(time.Until(closes) - 2*time.Second)
		n.Replicas[0].Kill()
		time.AfterFunc(5*time.Second, n.Replicas[0].Start)
		ballot.Answers = [][]int{{1}}
		if _, err := program.ChangeLast(n.Context(), ballot); err != nil || !must(program.Replaced(n.Context(), first)) {
			t.Errorf("the first ballot stands: %v", err)
		}
	})
}

func TestAChangeWithNoReceiptKeepsItsTicketBetweenCalls(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		program, closes := client.Over(n.Client), time.Now().Add(20*time.Second)
		_, links, err := program.Create(n.Context(), n.Treasury, client.Poll{
			Questions: []client.Question{{Text: "Adopt", Kind: client.Motion}}, Voters: make([]client.Voter, 3), Closes: closes, Committee: 3, Changes: 2,
		})
		must(0, err)
		ballot := client.Ballot{Link: links[0], Answers: [][]int{{0}}, Code: client.NewChangeCode()}
		must(program.Cast(n.Context(), ballot))
		time.Sleep(time.Until(closes) - 2*time.Second)
		n.Replicas[0].Kill()
		time.AfterFunc(5*time.Second, n.Replicas[0].Start)
		brief, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := program.ChangeLast(brief, ballot); err == nil {
			t.Fatal("it needed no ledger")
		}
		if _, err := program.ChangeLast(n.Context(), ballot); err != nil {
			t.Error(err)
		}
	})
}
