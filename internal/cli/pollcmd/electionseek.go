package pollcmd

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// seekByReference finds on the network what a reference has paid for on its roll. The saved launch may have been
// lost, as when its folder is restored from a backup, and a second launch would give each link two polls for one seat.
func (ec *electionCreation) seekByReference(ctx context.Context, s *command.Session, d *election.Draft) (err error) {
	reference, launch := ec.paying.Reference(), &ec.launch
	if reference == "" {
		return nil
	}
	var nonce records.Nonce
	mac := hmac.New(sha256.New, launch.Registrar.Seed()) // the nonce is public, and a reference need not be
	fmt.Fprintf(mac, "quorumglass/election-reference\n%s", reference)
	copy(nonce[:], mac.Sum(nil))
	if !launch.Journal.HasContests() { // or else it has its nonce, which is a random one if version 4.0 began it
		launch.Journal.UseNonce(nonce)
	}
	if ec.isRollNew {
		return nil
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	launch.Found, err = election.Seek(ctx, ec.client, keyfile.Public(launch.Payer), d.Requests[0].Spec.Roll, nonce, d, nil)
	return err
}
