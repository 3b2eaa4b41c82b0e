package rollchange

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A lost register can be made again from the poll's first roll, but a roll in another order would give
// each voter another's pass. So the request, which the log keeps, has a check of the roll. In version 3
// that is its list's digest, and the numbers are shuffled. Version 2 has only the nonce for it:
// eight random bytes, four that mark how the voters were numbered, and four of the check itself.
// Without the organiser's key all of it looks random.
const saltEnd, markEnd = 8, 12

// The marks. Version 2.1 numbered voters in the roll's order.
const (
	inOrder  = "quorumglass/v2/first-roll"
	shuffled = organising.MarkFirstRoll
)

// An Origin is all that it takes to number a poll's first roll again: the organiser's key, and the request.
type Origin struct {
	Key, Registrar ed25519.PrivateKey
	Nonce          client.Nonce
	ListDigest     []byte
}

// FirstListDigest goes in the request of a poll that is to begin with these voters, and have a register. It is empty if there are no voters.
func FirstListDigest(key, registrar ed25519.PrivateKey, nonce client.Nonce, voters roll.Roll) []byte {
	if len(voters) == 0 {
		return nil
	}
	serials := organising.ShuffledNumbers(organising.DeriveRegistrar(key, nonce[:]), len(voters))
	return new(State).DigestOf(registrar, slices.Collect(Numbered(voters, 0, serials)))
}

// nonceFor has the salt of the origin's own.
func (o Origin) nonceFor(mark string, voters roll.Roll) client.Nonce {
	nonce, mac := o.Nonce, hmac.New(sha256.New, o.Key.Seed())
	fmt.Fprintf(mac, "%s\n%x\n", mark, nonce[:saltEnd])
	copy(nonce[saltEnd:markEnd], mac.Sum(nil))
	for _, v := range voters {
		fmt.Fprintf(mac, "%q %d %q\n", v.Key(), v.Weight, v.Group)
	}
	copy(nonce[markEnd:], mac.Sum(nil))
	return nonce
}

// mark is empty for the request of another program, or of version 2.0.
func (o Origin) mark() string {
	for _, mark := range []string{shuffled, inOrder} {
		if made := o.nonceFor(mark, nil); bytes.Equal(made[:markEnd], o.Nonce[:markEnd]) {
			return mark
		}
	}
	return ""
}

// Serials returns the voter numbers of the first roll, or nil if they follow its order.
func (o Origin) Serials(voters int) []uint32 {
	return organising.FirstNumbers(o.Key, o.Nonce, o.ListDigest, voters)
}

// checkFirstRoll refuses voters who are not those that the poll began with, in their order, and returns them as they were then.
// If the request has no check, the organiser's word is all there is.
func (o Origin) checkFirstRoll(voters roll.Roll) (roll.Roll, error) {
	if o.allows(voters) {
		return voters, nil
	}
	if plain := withoutEscapes(voters); o.allows(plain) {
		return plain, nil
	}
	return nil, Error{Obstacle: OtherFirstRoll}
}

func (o Origin) allows(voters roll.Roll) bool {
	if len(o.ListDigest) > 0 {
		return bytes.Equal(o.ListDigest, FirstListDigest(o.Key, o.Registrar, o.Nonce, voters))
	}
	mark := o.mark()
	return mark == "" || o.nonceFor(mark, voters) == o.Nonce
}

// withoutEscapes is for voters who were read from a file of passes, where "+65" has an apostrophe before it.
func withoutEscapes(voters roll.Roll) roll.Roll {
	plain := slices.Clone(voters)
	for i, v := range plain {
		plain[i].Name, plain[i].Email, plain[i].Group = roll.UnescapeFormula(v.Name), roll.UnescapeFormula(v.Email), roll.UnescapeFormula(v.Group)
		plain[i].MemberNo = roll.UnescapeFormula(v.MemberNo)
	}
	return plain
}
