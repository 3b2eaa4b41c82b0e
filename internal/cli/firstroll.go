package cli

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A lost register can be made again from the poll's first roll, but a roll in another order would give
// each voter another's pass. So the nonce of the request, which the log keeps, is also a check of the roll:
// eight random bytes, four that show that there is a check, and four of the check itself.
// Without the registrar's key all of it looks random.
const saltEnd, markEnd = 8, 12

func newRollNonce(registrar ed25519.PrivateKey, voters roll.Roll) client.Nonce {
	var salt [saltEnd]byte
	rand.Read(salt[:])
	return rollNonce(registrar, salt, voters)
}

func rollNonce(registrar ed25519.PrivateKey, salt [saltEnd]byte, voters roll.Roll) (nonce client.Nonce) {
	copy(nonce[:], salt[:])
	mac := hmac.New(sha256.New, registrar.Seed())
	fmt.Fprintf(mac, "quorumglass/v2/first-roll\n%x\n", salt)
	copy(nonce[saltEnd:markEnd], mac.Sum(nil))
	for _, v := range voters {
		fmt.Fprintf(mac, "%q %d %q\n", v.Key(), v.Weight, v.Group)
	}
	copy(nonce[markEnd:], mac.Sum(nil))
	return nonce
}

// checkFirstRoll refuses voters who are not those that a poll began with, in their order, and returns them as they were then.
// The request of another program, or of version 2.0, has no check, and then the organiser's word is all there is.
func checkFirstRoll(ctx context.Context, c *client.Client, registrar ed25519.PrivateKey, poll uint64, voters roll.Roll) (roll.Roll, error) {
	logged, err := c.RequestNonce(ctx, poll)
	if err != nil {
		return nil, err
	}
	made := rollNonce(registrar, [saltEnd]byte(logged[:]), voters)
	if made == logged || [markEnd]byte(made[:]) != [markEnd]byte(logged[:]) {
		return voters, nil
	}
	if plain := withoutEscapes(voters); rollNonce(registrar, [saltEnd]byte(logged[:]), plain) == logged {
		return plain, nil
	}
	return nil, withHint(usagef("this is not the roll that poll %d began with, so its voters would get each other's passes", poll),
		"give the same voters in the same order, with the same weights and groups; the poll's first file of passes will do as --roll")
}

// withoutEscapes is for voters who were read from a file of passes, where "+65" has an apostrophe before it.
func withoutEscapes(voters roll.Roll) roll.Roll {
	plain := slices.Clone(voters)
	for i, v := range plain {
		plain[i].Name, plain[i].Email, plain[i].Group = organiser.Uncell(v.Name), organiser.Uncell(v.Email), organiser.Uncell(v.Group)
	}
	return plain
}
