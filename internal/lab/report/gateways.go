package report

import (
	"fmt"
	"io"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

// Gateway counts the valid ballots that came to one gateway.
type Gateway struct {
	Name string `json:"name"`
	// First is how many tried it before any other, and InLine how many it put in line.
	First  int `json:"first"`
	InLine int `json:"in_line"`
	// TookOver is how many it was the next to put in line, when their first was under a fault.
	TookOver int `json:"took_over"`
}

func (r *Report) countGateways() {
	byName := map[string]*Gateway{}
	for _, node := range r.history.Run.Nodes {
		if node.Kind == history.Gateway {
			byName[node.Name] = &Gateway{Name: node.Name}
			r.Gateways = append(r.Gateways, byName[node.Name])
		}
	}
	for _, cast := range r.history.Casts {
		if cast.Kind != plan.Valid {
			continue
		}
		orphan := r.judgement.FirstGatewayStruck(cast)
		for place, try := range cast.Tries {
			g := byName[try.Gateway]
			if g != nil && place == 0 {
				g.First++
			}
			if g == nil || try.InLine == nil {
				continue
			}
			g.InLine++
			if orphan && place > 0 {
				g.TookOver++
				orphan = false
			}
		}
	}
}

func (r *Report) writeGateways(w io.Writer) {
	if !slices.ContainsFunc(r.Gateways, func(g *Gateway) bool { return g.TookOver > 0 }) {
		return
	}
	fmt.Fprintln(w, "\nballots\ttried first\tput in line\ttaken over")
	for _, g := range r.Gateways {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\n", g.Name, g.First, g.InLine, g.TookOver)
	}
}
