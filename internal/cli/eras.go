package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

func updateGenesis(_ context.Context, s *session, args []string) error {
	g, err := s.genesis()
	if err != nil {
		return err
	}
	text, err := os.ReadFile(args[0])
	if err != nil {
		return err
	}
	given := new(api.GetErasResponse)
	if err := api.FromJSON(text, given); err != nil {
		return fmt.Errorf("%s is not a list of eras' records: %w", args[0], err)
	}
	return s.addEras(g, given.Records...)
}

// addOfferedEras says if the gateways had nothing new. They learn of an era only once it is open, which is after "handover submit" returns.
func (s *session) addOfferedEras(g *client.Genesis, offered [][]byte) error {
	before, err := era.Open(g)
	if err != nil {
		return checkError{err}
	}
	known := len(before.Records())
	g.Eras = append(g.Eras, offered...)
	if after, err := era.Open(g); err == nil && len(after.Records()) == known {
		s.warn(`no era was added to %s, since no gateway offers a later one. If one has just begun, run this again in a moment, or use "quorumglass genesis update"`, s.genesisPath)
		view := newGenesisView(g)
		view.Unchanged = true
		return s.print(view)
	}
	return s.addEras(g)
}

// addEras writes the genesis file again. It loses none of g's records, and takes only those that follow from them.
func (s *session) addEras(g *client.Genesis, records ...*api.LogProof) error {
	eras, err := era.Open(g)
	if err == nil {
		_, err = eras.Take(records...)
	}
	if err != nil {
		return checkError{err}
	}
	if err := durable.WriteFile(s.genesisPath, eras.Published().Marshal(), 0o644); err != nil {
		return err
	}
	return s.print(newGenesisView(g))
}
