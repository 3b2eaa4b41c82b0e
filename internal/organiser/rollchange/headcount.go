package rollchange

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

// A Headcount sums up a roll's members, taken one at a time and in any order.
type Headcount struct {
	// numbers is how many a standing roll has given out.
	numbers uint32
	crowds  organising.Crowds
	groups  *api.JobSpec

	// mac is nil for a poll's own roll, whose digest is [State.DigestOf].
	mac        hash.Hash
	sum, names [sha256.Size]byte
	buffer     []byte
}

// NewHeadcount is for a standing roll.
func NewHeadcount(registrar ed25519.PrivateKey, breakdowns []*api.Breakdown) *Headcount {
	key := append(registrar.Seed(), "quorumglass/v3/standing-list"...)
	return &Headcount{crowds: organising.Crowds{}, groups: &api.JobSpec{Breakdowns: breakdowns}, mac: hmac.New(sha256.New, key)}
}

// Numbers is how many have been given out.
func (h *Headcount) Numbers() uint32 { return h.numbers }

// Crowds leaves out those who have left.
func (h *Headcount) Crowds() organising.Crowds { return h.crowds }

// Spelt returns a voter with their groups as the roll writes them.
func (h *Headcount) Spelt(v roll.Voter) roll.Voter {
	v, _, _ = v.In(h.groups)
	return v
}

// crowdOf goes by what the ledger would see.
func (h *Headcount) crowdOf(v roll.Voter) organising.Crowd {
	if len(h.groups.GetBreakdowns())+len(h.groups.GetGroups()) == 0 {
		return organising.Crowd{Weight: v.Weight}
	}
	return organising.Crowd{Group: cmp.Or(h.Spelt(v).Group, roll.NoGroup), Weight: v.Weight}
}

// Add counts a member.
func (h *Headcount) Add(v Member)    { h.count(v, 1) }
func (h *Headcount) remove(v Member) { h.count(v, -1) }

func (h *Headcount) apply(c memberChange) {
	if c.before != nil {
		h.remove(*c.before)
	}
	h.Add(c.after)
}

// crowdsAfter leaves the headcount as it is.
func (h *Headcount) crowdsAfter(changes []memberChange) organising.Crowds {
	after := h.clone()
	after.mac = nil
	for _, c := range changes {
		after.apply(c)
	}
	return after.crowds
}

func (h *Headcount) count(v Member, change int) {
	crowd := h.crowdOf(v.Voter)
	if h.crowds[crowd] += change; h.crowds[crowd] == 0 || v.Weight == 0 {
		delete(h.crowds, crowd)
	}
	if h.mac == nil {
		return
	}
	key := v.Identity()
	h.numbers, h.buffer = max(h.numbers, v.ID+1), append(h.buffer[:0], 'm')
	for _, number := range []uint64{uint64(v.ID), v.Weight, uint64(len(key))} {
		h.buffer = binary.AppendUvarint(h.buffer, number)
	}
	h.buffer = append(append(h.buffer, key...), crowd.Group...)
	h.toggle(&h.sum)
	if v.Proxy.Given { // or an old copy of the store would take the link up, and send it to its giver
		h.buffer = binary.AppendUvarint(binary.AppendUvarint(append(h.buffer[:0], 'p'), uint64(v.ID)), uint64(v.Proxy.Holder))
		h.toggle(&h.sum)
	}
	if v.Email != "" && v.Name != "" && v.MemberNo == "" {
		h.buffer = append(binary.AppendUvarint(append(h.buffer[:0], 'n'), uint64(v.ID)), keyOf(v.Name)...)
		h.toggle(&h.names)
	}
}

// toggle adds the buffer's hash to a sum, or takes it out again.
func (h *Headcount) toggle(sum *[sha256.Size]byte) {
	h.mac.Reset()
	h.mac.Write(h.buffer)
	subtle.XORBytes(sum[:], sum[:], h.mac.Sum(h.buffer[:0]))
}

func (h *Headcount) clone() *Headcount {
	other := *h
	other.crowds = maps.Clone(h.crowds)
	return &other
}

// Digest is that of a new roll. It covers who has which place, address, weight, group and proxy, and no generation.
// It is keyed, so nobody else can test a guess at the list, or make two alike.
func (h *Headcount) Digest() []byte {
	h.mac.Reset()
	h.mac.Write(append([]byte{'s'}, h.sum[:]...))
	return h.mac.Sum(nil)
}

// namedDigest is what a change leaves on the ledger. It covers names too, since sign-in can go by them.
func (h *Headcount) namedDigest() []byte {
	h.mac.Reset()
	h.mac.Write(slices.Concat([]byte{'t'}, h.sum[:], h.names[:]))
	return h.mac.Sum(nil)
}

// Matches also takes the digest of a new roll, which is that of version 3.0's changes too.
func (h *Headcount) Matches(digest []byte) bool {
	return bytes.Equal(h.namedDigest(), digest) || bytes.Equal(h.Digest(), digest)
}
