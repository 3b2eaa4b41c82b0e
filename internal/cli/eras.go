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
