package paying

// A reference's file can be lost, as when its folder is restored from a backup. So its write's nonce names it to the ledger too.

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// nonceOf has the reference for its name, and what is asked for its note. Both are keyed, since the nonce is public.
func nonceOf(c *client.Client, key ed25519.PrivateKey, reference, asked []byte) client.Nonce {
	digest := func(text []byte) []byte {
		mac := hmac.New(sha256.New, key.Seed())
		fmt.Fprintf(mac, "quorumglass/v4/reference\n%x\n%s", c.Genesis().ID(), text)
		return mac.Sum(nil)
	}
	return records.NamingNonce(digest(reference), digest(asked))
}

// Nonce returns the one with which to sign.
func (p *Payment) Nonce() client.Nonce {
	if p.Kept {
		return p.named
	}
	return records.NewNonce()
}

// explainPaidBefore is for the error of paying. The ledger may know a reference that no file here does.
func (p *Payment) explainPaidBefore(c *client.Client, err error) error {
	if !p.Kept || api.ReasonOf(err) != api.Reason_REASON_DUPLICATE {
		return err
	}
	if paid, ok := errors.AsType[*client.PaidBeforeError](err); ok {
		write, _, _ := c.ReadWrite(paid.First) // it has just been proved
		return errPaidForOther(p.reference, write, paid.Job)
	}
	return command.WithHint(err, "the reference %q has been used, so this run has paid nothing; to pay again, give another --reference", p.reference)
}
