package party

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/amending"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// keep saves what [folder.seat] needs.
func (r replacement) keep(f folder) error {
	if err := durable.WriteFile(f.path(handoverFolder, newcomerFile), encode(r.newcomer), 0o644); err != nil {
		return err
	}
	return r.Write(f.path(handoverFolder, signedFile))
}

// seat does the rest of a handover that all have signed. Every party that stays runs it, and may run it again.
func (f folder) seat(ctx context.Context, w io.Writer, g *genesis.Genesis, patience time.Duration) error {
	change, err := f.readCharter(g, signedFile)
	if err != nil {
		return err
	}
	waiting := waitNotes(w)
	eras, err := change.SubmitInLull(ctx, transport.Dialer{}, patience, waiting)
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

// payNewcomer shares the coins of this party's operator, since the leaver's are lost and none can be made.
func (f folder) payNewcomer(ctx context.Context, g *genesis.Genesis) error {
	path := f.path(handoverFolder, newcomerFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	newcomer, unreadable := decode[member](text)
	key, keyErr := keyfile.Read(f.identity(operator))
	if err := cmp.Or(err, unreadable, keyErr); err != nil {
		return err
	}
	replicas, err := amending.Reach(ctx, erawatch.Config{Genesis: g}, transport.Dialer{})
	if err != nil {
		return err
	}
	defer replicas.Close()
	account, err := replicas.GetAccount(ctx, &api.GetAccountRequest{Account: keyfile.Public(key)})
	if err != nil {
		return err
	}
	// Whatever one replica says of the balance, this is no more than a twentieth of what the founding gave.
	const parts = 20
	amount := min(account.Balance, openingBalance) / parts
	for _, to := range []genesis.Hex{newcomer.Operator, newcomer.Account} {
		if _, err := replicas.Write(ctx, key, &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: to, Amount: amount}}}, nil); err != nil {
			return err
		}
	}
	return os.Remove(path)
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
