package organiser

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A lost register can be made again from the poll's first roll, but a roll in another order would give
// each voter another's pass. So the nonce of the request, which the log keeps, is also a check of the roll:
// eight random bytes, four that mark how the voters were numbered, and four of the check itself.
// Without the organiser's key all of it looks random.
const saltEnd, markEnd = 8, 12

// The marks. Version 2.1 numbered voters in the roll's order.
const (
	inOrder  = "quorumglass/v2/first-roll"
	shuffled = "quorumglass/v3/first-roll"
)

// An origin is all that it takes to number a poll's first roll again: the organiser's key, and the request's nonce.
type origin struct {
	key   ed25519.PrivateKey
	nonce client.Nonce
}

// NewRollNonce returns the nonce for the request of a poll that is to begin with these voters, and have a [Register].
func NewRollNonce(key ed25519.PrivateKey, voters roll.Roll) client.Nonce {
	o := origin{key: key}
	rand.Read(o.nonce[:saltEnd])
	return o.nonceFor(shuffled, voters)
}

// nonceFor has the salt of the origin's own.
func (o origin) nonceFor(mark string, voters roll.Roll) client.Nonce {
	nonce, mac := o.nonce, hmac.New(sha256.New, o.key.Seed())
	fmt.Fprintf(mac, "%s\n%x\n", mark, nonce[:saltEnd])
	copy(nonce[saltEnd:markEnd], mac.Sum(nil))
	for _, v := range voters {
		fmt.Fprintf(mac, "%q %d %q\n", v.Key(), v.Weight, v.Group)
	}
	copy(nonce[markEnd:], mac.Sum(nil))
	return nonce
}

// mark is empty for the request of another program, or of version 2.0.
func (o origin) mark() string {
	for _, mark := range []string{shuffled, inOrder} {
		if made := o.nonceFor(mark, nil); bytes.Equal(made[:markEnd], o.nonce[:markEnd]) {
			return mark
		}
	}
	return ""
}

// serials returns the voter numbers of the first roll, or nil if they follow its order.
// They go by the request's own key even if a named one signs the passes, or two polls would have the same order.
func (o origin) serials(voters int) []uint32 {
	if o.mark() != shuffled && !client.GoesByPlace(o.key, o.nonce) {
		return nil
	}
	return client.ShuffledNumbers(client.DeriveRegistrar(o.key, o.nonce[:]), voters)
}

// checkFirstRoll refuses voters who are not those that the poll began with, in their order, and returns them as they were then.
// If the request has no check, the organiser's word is all there is.
func (o origin) checkFirstRoll(voters roll.Roll) (roll.Roll, error) {
	mark := o.mark()
	if mark == "" || o.nonceFor(mark, voters) == o.nonce {
		return voters, nil
	}
	if plain := withoutEscapes(voters); o.nonceFor(mark, plain) == o.nonce {
		return plain, nil
	}
	return nil, RollError{Obstacle: OtherFirstRoll}
}

// withoutEscapes is for voters who were read from a file of passes, where "+65" has an apostrophe before it.
func withoutEscapes(voters roll.Roll) roll.Roll {
	plain := slices.Clone(voters)
	for i, v := range plain {
		plain[i].Name, plain[i].Email, plain[i].Group = Uncell(v.Name), Uncell(v.Email), Uncell(v.Group)
	}
	return plain
}
