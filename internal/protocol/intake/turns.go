package intake

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
)

// A page has a bit for one turn of each of so many voter numbers in a row.
const pageVoters = 1024

type page [pageVoters / 8]byte

func pageOf(serial, turn uint32) uint64 { return uint64(turn)<<32 | uint64(serial/pageVoters) }

func (p *page) has(serial uint32) bool {
	return p != nil && p[serial%pageVoters/8]>>(serial%8)&1 == 1
}

// Turns is the set of one job's turns that have been taken. It keeps only the pages that have
// one, so a vast roll costs nothing until it votes. The zero value is empty.
type Turns struct{ pages map[uint64]*page }

// Has reports whether a voter's turn has been taken.
func (t *Turns) Has(serial, turn uint32) bool { return t.pages[pageOf(serial, turn)].has(serial) }

// Next returns the first turn that a voter has not taken.
func (t *Turns) Next(serial uint32) (turn uint32) {
	for t.Has(serial, turn) {
		turn++
	}
	return turn
}

// HasAllBelow reports whether every voter number below some size has had its first turn.
func (t *Turns) HasAllBelow(size uint32) bool {
	serial := uint32(0)
	for ; size-serial >= pageVoters; serial += pageVoters {
		if p := t.pages[pageOf(serial, 0)]; p == nil || bytes.Count(p[:], []byte{0xff}) < len(p) {
			return false
		}
	}
	for serial < size && t.Has(serial, 0) {
		serial++
	}
	return serial == size
}

// Add takes a voter's turn.
func (t *Turns) Add(serial, turn uint32) {
	if t.pages == nil {
		t.pages = make(map[uint64]*page)
	}
	p := t.pages[pageOf(serial, turn)]
	if p == nil {
		p = new(page)
		t.pages[pageOf(serial, turn)] = p
	}
	p[serial%pageVoters/8] |= 1 << (serial % 8)
}

// EncodeFirst returns the pages of first turns in order, each after its number.
func (t *Turns) EncodeFirst() (data []byte) {
	for _, number := range slices.Sorted(maps.Keys(t.pages)) {
		if number < pageOf(0, 1) {
			data = append(binary.BigEndian.AppendUint32(data, uint32(number)), t.pages[number][:]...)
		}
	}
	return data
}

// ParseFirstTurns undoes [Turns.EncodeFirst].
func ParseFirstTurns(data []byte) (Turns, error) {
	const size = 4 + len(page{})
	if len(data)%size != 0 {
		return Turns{}, errors.New("a page of turns is cut short")
	}
	t := Turns{pages: make(map[uint64]*page)}
	for item := range slices.Chunk(data, size) {
		t.pages[uint64(binary.BigEndian.Uint32(item))] = new(page(item[4:]))
	}
	return t, nil
}

// A TurnTree proves which turns a seal had taken. Each leaf is a page and the number of the
// next, so it also shows that those between are empty. Page 0 is always a leaf.
type TurnTree struct {
	turns   *Turns
	numbers []uint64
	tree    tree
}

// Tree returns the tree of turns that will not change again.
func (t *Turns) Tree() *TurnTree {
	tree := &TurnTree{turns: t, numbers: slices.Sorted(maps.Keys(t.pages))}
	if t.pages[0] == nil {
		tree.numbers = slices.Insert(tree.numbers, 0, 0)
	}
	leaves := make([]tlog.Hash, len(tree.numbers))
	for place := range leaves {
		leaves[place] = hashPage(tree.leaf(place))
	}
	tree.tree = newTree(leaves)
	return tree
}

func (t *TurnTree) leaf(place int) *api.TurnProof {
	leaf := &api.TurnProof{Page: t.numbers[place], Next: math.MaxUint64, Place: uint32(place), Pages: uint32(len(t.numbers))}
	if place+1 < len(t.numbers) {
		leaf.Next = t.numbers[place+1]
	}
	bits := t.turns.pages[leaf.Page]
	if bits == nil {
		bits = new(page)
	}
	leaf.Bits = bits[:]
	return leaf
}

func hashPage(leaf *api.TurnProof) tlog.Hash {
	numbers := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, leaf.Page), leaf.Next)
	return tlog.RecordHash(append(numbers, leaf.Bits...))
}

// Root is what the seal has.
func (t *TurnTree) Root() []byte { return t.tree.root() }

// Prove shows whether a voter's turn was taken.
func (t *TurnTree) Prove(serial, turn uint32) *api.TurnProof {
	place, found := slices.BinarySearch(t.numbers, pageOf(serial, turn))
	if !found {
		place--
	}
	proof := t.leaf(place)
	proof.Path = t.tree.path(place)
	return proof
}

// ProveNext shows the first turn of a voter that was not taken.
func (t *TurnTree) ProveNext(serial uint32) *api.TurnProof {
	return t.Prove(serial, t.turns.Next(serial))
}

// Taken reports whether a job had taken a voter's turn when it was sealed. It
// refuses a proof that shows neither.
func Taken(sealed *api.Sealed, proof *api.TurnProof, serial, turn uint32) (bool, error) {
	wanted := pageOf(serial, turn)
	covers := proof.GetPage() <= wanted && wanted < proof.GetNext() && len(proof.Bits) == len(page{})
	if !covers || !under(sealed.GetTurnsRoot(), hashPage(proof), proof.Place, proof.Pages, proof.Path) {
		return false, api.Refuse(api.Reason_REASON_BAD_PROOF, "this does not show whether the seal has turn %d of voter %d", turn, serial)
	}
	return wanted == proof.Page && (*page)(proof.Bits).has(serial), nil
}
