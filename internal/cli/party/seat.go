package party

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// keep saves what [folder.seat] needs. Without the newcomer's word for its account, all the coins go to its operator, whose key the id covers.
func (r replacement) keep(f folder, accountIsProved bool) error {
	payee := r.newcomer
	if !accountIsProved {
		payee.Account = payee.Operator
	}
	if err := durable.WriteFile(f.path(handoverFolder, newcomerFile), encode(payee), 0o644); err != nil {
		return err
	}
	return r.Write(f.path(handoverFolder, signedFile))
}

// seat does the rest of a handover that this party has signed. Every party that stays runs it, and may run it again.
func (f folder) seat(ctx context.Context, w io.Writer, g *genesis.Genesis, patience time.Duration) error {
	change, err := f.readCharter(g, signedFile)
	if err != nil {
		return err
	}
	waiting := waitNotes(w)
	var eras *era.Chain
	if len(change.Era.Signatures) == 0 { // it was stopped before it had the others'
		eras, err = change.AwaitRecord(ctx, transport.Dialer{}, waiting)
	} else {
		eras, err = change.SubmitInLull(ctx, transport.Dialer{}, patience, waiting)
	}
	if err != nil {
		return err
	}
	fmt.Fprintln(w, "The era has begun.")
	g = eras.Published()
	if err := f.writeNetwork(g, change.To.Gateways); err != nil {
		return err
	}
	if err := f.payNewcomer(ctx, g); err != nil {
		return fmt.Errorf("paying the newcomer: %w", err)
	}
	for {
		if _, err = handover.Level(ctx, transport.Dialer{}, eras.Present().Network); err == nil {
			break
		}
		if waiting(err); sleep.For(ctx, time.Second) != nil {
			return fmt.Errorf("the newcomer has yet to copy everything: %w", err)
		}
	}
	if _, err := home.At(f.keys(ledger), "").ErasePast(eras); err != nil {
		return err
	}
	fmt.Fprintf(w, "Every party is level. Replace your offline copy of %s, and publish the new %s.\n", f.keys(ledger), genesisFile)
	return os.RemoveAll(f.path(handoverFolder))
}

// waitNotes says what a wait is for, but not too often.
func waitNotes(w io.Writer) func(why error) {
	var last time.Time
	return func(why error) {
		if time.Since(last) > 15*time.Second {
			last = time.Now()
			fmt.Fprintf(w, "Waiting: %s\n", display.Plain(strings.ReplaceAll(why.Error(), "\n", "; ")))
		}
	}
}
