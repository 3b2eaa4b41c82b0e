// Package amending has the file in which keepers sign new settings, and a way to the replicas that needs no gateway.
package amending

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A Proposal is the file of settings that keepers pass round. It holds no secret.
type Proposal struct {
	Network  genesis.Hex      `json:"network"`
	Number   uint64           `json:"number"`
	Settings genesis.Settings `json:"settings"`
	// Signatures are by the replica's number.
	Signatures map[uint32]genesis.Hex `json:"signatures"`
}

// ReadProposal checks no signature.
func ReadProposal(path string, g *genesis.Genesis) (*Proposal, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	p := new(Proposal)
	if err := errors.Join(decoder.Decode(p), p.Settings.Check(), p.Settings.CheckFifth()); err != nil {
		return nil, fmt.Errorf("%s is not a sound proposal: %w", path, err)
	}
	if id := g.ID(); !bytes.Equal(p.Network, id[:]) {
		return nil, command.Usagef("%s is for another network than that of --genesis", path)
	}
	return p, nil
}

func (p *Proposal) Write(path string) error {
	data, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), 0o644)
}

// Amendment has the signatures so far.
func (p *Proposal) Amendment() *api.Amendment {
	amendment := &api.Amendment{Number: p.Number, Settings: p.Settings.Text()}
	for _, replica := range slices.Sorted(maps.Keys(p.Signatures)) {
		amendment.Signatures = append(amendment.Signatures, &api.Amendment_Signature{Replica: replica, Signature: p.Signatures[replica]})
	}
	return amendment
}

// A Ledger is the replicas of a network's present era, reached without a gateway. Close it.
type Ledger struct {
	*ledgerclient.Client
	Network *evidence.Network
}

// Reach first learns of any eras that the genesis file lacks.
func Reach(ctx context.Context, known erawatch.Config, dialer transport.Dialer) (*Ledger, error) {
	known.Log = slog.New(slog.DiscardHandler)
	eras, err := erawatch.Open(known)
	if err != nil {
		return nil, err
	}
	options := ledgerclient.Options{Dialer: dialer}
	return &Ledger{eras.CatchUp(ctx, options, time.Second).Ledger(options), eras.Network()}, nil
}

// Settings returns some that the log proves. That they are the latest is one replica's word.
func (l *Ledger) Settings(ctx context.Context) (evidence.Settings, error) {
	response, err := l.GetSettings(ctx, new(api.GetSettingsRequest))
	if err != nil {
		return evidence.Settings{}, err
	}
	return l.Network.Settings(response.Proof)
}

// Moved returns, by number, the address of each replica that has been found elsewhere than its charter says.
func (l *Ledger) Moved(ctx context.Context) map[int]string {
	_, _ = l.Status(ctx) // the client learns from any answer
	l.AwaitMoves()
	moved := map[int]string{}
	for i, replica := range l.Network.Era().Network.Replicas {
		if found := strings.TrimPrefix(l.Pool.URL(i), "https://"); found != replica.Address {
			moved[i+1] = found
		}
	}
	return moved
}

// SubmitOnceOpen keeps trying until the log shows these settings or later ones, or ctx ends.
func (p *Proposal) SubmitOnceOpen(ctx context.Context, known erawatch.Config, dialer transport.Dialer) {
	const firstWait, longestWait = 200 * time.Millisecond, time.Minute
	for wait := firstWait; ; wait = min(2*wait, longestWait) {
		isInForce, err := p.try(ctx, known, dialer)
		if reason := api.ReasonOf(err); reason != api.Reason_REASON_UNSPECIFIED && !reason.Retryable() {
			known.Log.Warn("the ledger refuses the proposal", "err", err)
		}
		if isInForce || sleep.For(ctx, wait) != nil {
			return
		}
	}
}

func (p *Proposal) try(ctx context.Context, known erawatch.Config, dialer transport.Dialer) (isInForce bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	ledger, err := Reach(ctx, known, dialer)
	if err != nil {
		return false, err
	}
	defer ledger.Close()
	if settings, err := ledger.Settings(ctx); err != nil || settings.Number >= p.Number {
		return err == nil, err
	}
	_, anybody, _ := ed25519.GenerateKey(nil) // the system's randomness never fails
	_, err = ledger.Write(ctx, anybody, &api.Write{Action: &api.Write_Amend{Amend: p.Amendment()}}, nil)
	return false, err
}
