package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

func updateGenesis(_ context.Context, s *command.Session, args []string) error {
	g, err := s.Genesis()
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
	return addEras(s, g, given.Records...)
}

// addOfferedEras says if the gateways had nothing new. They learn of an era only once it is open, which is after "handover submit" returns.
func addOfferedEras(s *command.Session, g *client.Genesis, offered [][]byte) error {
	before, err := era.Open(g)
	if err != nil {
		return command.CheckError{Err: err}
	}
	known := len(before.Records())
	g.Eras = append(g.Eras, offered...)
	if after, err := era.Open(g); err == nil && len(after.Records()) == known {
		s.Warn(`no era was added to %s, since no gateway offers a later one. If one has just begun, run this again in a moment, or use "quorumglass genesis update"`, s.GenesisPath)
		view := newGenesisView(g)
		view.Unchanged = true
		return s.Print(view)
	}
	return addEras(s, g)
}

// addEras writes the genesis file again. It loses none of g's records, and takes only those that follow from them.
func addEras(s *command.Session, g *client.Genesis, records ...*api.LogProof) error {
	eras, err := era.Open(g)
	if err == nil {
		_, err = eras.Take(records...)
	}
	if err != nil {
		return command.CheckError{Err: err}
	}
	if err := durable.WriteFile(s.GenesisPath, eras.Published().Marshal(), 0o644); err != nil {
		return err
	}
	return s.Print(newGenesisView(g))
}
