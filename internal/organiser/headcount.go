package organiser

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A headcount sums up a standing roll's members, taken one at a time and in any order.
// One who has left has weight 0, and keeps their number, so that they cannot count twice by coming back.
type headcount struct {
	// numbers is how many have been given out.
	numbers uint32
	crowds  organising.Crowds

	groups     *api.JobSpec
	mac        hash.Hash
	sum, names [sha256.Size]byte
	buffer     []byte
}

func newHeadcount(registrar ed25519.PrivateKey, breakdowns []*api.Breakdown) *headcount {
	key := append(registrar.Seed(), "quorumglass/v3/standing-list"...)
	return &headcount{crowds: organising.Crowds{}, groups: &api.JobSpec{Breakdowns: breakdowns}, mac: hmac.New(sha256.New, key)}
}

// countHeads is for a roll's own row. It shows each member to see, unless that is nil.
func (p *Poll) countHeads(s source, registrar ed25519.PrivateKey, see func(Voter)) (*headcount, error) {
	h := newHeadcount(registrar, p.job.Spec().GetBreakdowns())
	return h, p.inBatches(s, "", func(members []Voter) error {
		for _, v := range members {
			if h.add(v); see != nil {
				see(v)
			}
		}
		return nil
	})
}

// spelt returns a voter with their groups as the roll writes them.
func (h *headcount) spelt(v roll.Voter) roll.Voter {
	v, _, _ = v.In(h.groups)
	return v
}

// crowdOf goes by what the ledger would see.
func (h *headcount) crowdOf(v roll.Voter) organising.Crowd {
	if len(h.groups.Breakdowns) == 0 {
		return organising.Crowd{Weight: v.Weight}
	}
	return organising.Crowd{Group: cmp.Or(h.spelt(v).Group, roll.NoGroup), Weight: v.Weight}
}

func (h *headcount) add(v Voter)    { h.count(v, 1) }
func (h *headcount) remove(v Voter) { h.count(v, -1) }

func (h *headcount) count(v Voter, change int) {
	crowd, key := h.crowdOf(v.Voter), v.Key()
	if h.crowds[crowd] += change; h.crowds[crowd] == 0 || v.Weight == 0 {
		delete(h.crowds, crowd)
	}
	h.numbers, h.buffer = max(h.numbers, v.ID+1), append(h.buffer[:0], 'm')
	for _, number := range []uint64{uint64(v.ID), v.Weight, uint64(len(key))} {
		h.buffer = binary.AppendUvarint(h.buffer, number)
	}
	h.buffer = append(append(h.buffer, key...), crowd.Group...)
	h.toggle(&h.sum)
	if v.Email != "" && v.Name != "" {
		h.buffer = append(binary.AppendUvarint(append(h.buffer[:0], 'n'), uint64(v.ID)), keyOf(v.Name)...)
		h.toggle(&h.names)
	}
}

// toggle adds the buffer's hash to a sum, or takes it out again.
func (h *headcount) toggle(sum *[sha256.Size]byte) {
	h.mac.Reset()
	h.mac.Write(h.buffer)
	subtle.XORBytes(sum[:], sum[:], h.mac.Sum(h.buffer[:0]))
}

func (h *headcount) clone() *headcount {
	other := *h
	other.crowds = maps.Clone(h.crowds)
	return &other
}

// digest covers who has which place, weight and group, and no generation. It is keyed, so nobody else can test a guess at the list, or make two alike.
func (h *headcount) digest() []byte {
	h.mac.Reset()
	h.mac.Write(append([]byte{'s'}, h.sum[:]...))
	return h.mac.Sum(nil)
}

// namedDigest is what a change leaves on the ledger. It covers names too, since sign-in can go by them.
func (h *headcount) namedDigest() []byte {
	h.mac.Reset()
	h.mac.Write(slices.Concat([]byte{'t'}, h.sum[:], h.names[:]))
	return h.mac.Sum(nil)
}

// matches also takes the digest of a new roll, which is that of version 3.0's changes too.
func (h *headcount) matches(digest []byte) bool {
	return bytes.Equal(h.namedDigest(), digest) || bytes.Equal(h.digest(), digest)
}
