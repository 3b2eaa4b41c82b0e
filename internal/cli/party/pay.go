package party

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/amending"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A gift is what one party gives a newcomer. It is in newcomerFile until all of it has been paid.
type gift struct {
	member
	// Amount is that of each transfer, once one has been signed.
	Amount uint64 `json:"amount,omitempty"`
	// Signed has the transfers to the newcomer's operator and to its account. Each is saved before it is sent.
	Signed [2][]byte `json:"signed,omitzero"`
}

// A giftNote is the [payment.Note] of one of a gift's transfers.
type giftNote struct {
	*gift
	path  string
	place int
}

func (n giftNote) Saved() []byte { return n.Signed[n.place] }

func (n giftNote) Save(write []byte) error {
	n.Signed[n.place] = write
	return durable.WriteFile(n.path, encode(n.gift), 0o644)
}

// Refused forgets the amount too, since the operator may no longer have that much.
func (n giftNote) Refused(context.Context, error) (signAnew bool, _ error) {
	n.Amount = 0
	return true, n.Save(nil)
}

// payNewcomer shares the coins of this party's operator, since the leaver's are lost and none can be made.
func (f folder) payNewcomer(ctx context.Context, g *genesis.Genesis) error {
	key, err := keyfile.Read(f.identity(operator))
	if err != nil {
		return err
	}
	replicas, err := amending.Reach(ctx, erawatch.Config{Genesis: g}, transport.Dialer{})
	if err != nil {
		return err
	}
	defer replicas.Close()
	return payGift(ctx, f.path(handoverFolder, newcomerFile), operatorPurse{replicas, key})
}

// A purse is an account from which a gift is paid.
type purse interface {
	balance(ctx context.Context) (uint64, error)
	sign(ctx context.Context, to genesis.Hex, amount uint64) ([]byte, error)
	settle(ctx context.Context, write []byte) (uint64, error)
}

var errNothingToGive = errors.New("the operator has no coins to share")

// payGift pays the one in a file once, however often it is stopped and called again.
func payGift(ctx context.Context, path string, from purse) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	owed, unreadable := decode[gift](text)
	if err := cmp.Or(err, unreadable); err != nil {
		return err
	}
	for place, to := range []genesis.Hex{owed.Operator, owed.Account} {
		_, err := payment.Once(ctx, giftNote{&owed, path, place}, from.settle, func() ([]byte, error) {
			balance, err := from.balance(ctx)
			if err != nil {
				return nil, err
			}
			// Whatever one replica says of the balance, this is no more than a twentieth of what the founding gave.
			const parts = 20
			if owed.Amount = cmp.Or(owed.Amount, min(balance, openingBalance)/parts); owed.Amount == 0 {
				return nil, errNothingToGive
			}
			return from.sign(ctx, to, owed.Amount)
		})
		if err != nil && !errors.Is(err, errNothingToGive) {
			return err
		}
	}
	return os.Remove(path)
}

type operatorPurse struct {
	replicas *amending.Ledger
	key      ed25519.PrivateKey
}

func (p operatorPurse) balance(ctx context.Context) (uint64, error) {
	account, err := p.replicas.GetAccount(ctx, &api.GetAccountRequest{Account: keyfile.Public(p.key)})
	return account.GetBalance(), err
}

func (p operatorPurse) sign(ctx context.Context, to genesis.Hex, amount uint64) (write []byte, _ error) {
	transfer := &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: to, Amount: amount}}}
	err := p.replicas.DeliverBy(ctx, p.replicas.Now().Add(time.Minute), p.key, transfer, func(_ context.Context, signed *api.SignedWrite) (err error) {
		write, err = proto.Marshal(signed)
		return err
	})
	return write, err
}

// settle returns a refusal only if Q replicas have signed it.
func (p operatorPurse) settle(ctx context.Context, write []byte) (uint64, error) {
	signed := new(api.SignedWrite)
	if err := wire.Unmarshal(write, signed); err != nil {
		return 0, fmt.Errorf("a saved transfer cannot be read: %v", err)
	}
	for {
		_, err := p.replicas.SubmitToAll(ctx, &api.SubmitRequest{Write: signed})
		if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			return 0, err
		}
		if sleep.For(ctx, time.Second) != nil {
			return 0, fmt.Errorf("it is not known yet whether a transfer was made: %v", err)
		}
	}
}
