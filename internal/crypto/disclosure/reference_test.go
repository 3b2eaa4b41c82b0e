package disclosure

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
)

// This file follows docs/disclosure.md word for word, with no thought for speed.

// A spot is a cell's group in each breakdown that the poll uses.
type spot [MaxBreakdowns]int

const inPool = -1

func digit(roll Breakdowns, cell, breakdown uint32) int {
	for _, groups := range roll[:breakdown] {
		cell /= groups
	}
	return int(cell % roll[breakdown])
}

func referenceWithheld(p Policy, counts map[uint32]uint32) (withheld []Group) {
	pooled := map[[2]int]bool{}
	for newest, breakdown := range p.Uses {
		for {
			cells, sizes := map[spot]uint32{}, map[int]uint32{}
			for cell, ballots := range counts {
				var at spot
				for b := range newest + 1 {
					if at[b] = digit(p.Roll, cell, p.Uses[b]); pooled[[2]int{b, at[b]}] {
						at[b] = inPool
					}
				}
				if ballots > 0 {
					cells[at] += ballots
					sizes[at[newest]] += ballots
				}
			}
			smallest := -1
			for g := range int(p.Roll[breakdown]) {
				if !pooled[[2]int{newest, g}] && (smallest < 0 || sizes[g] < sizes[smallest]) {
					smallest = g
				}
			}
			if smallest >= 0 && !referenceSafe(p, cells, newest+1) {
				pooled[[2]int{newest, smallest}] = true
				continue
			}
			for g := range int(p.Roll[breakdown]) {
				if pooled[[2]int{newest, g}] || sizes[g] == 0 {
					withheld = append(withheld, Group{breakdown, uint32(g)})
				}
			}
			break
		}
	}
	return withheld
}

func referenceSafe(p Policy, cells map[spot]uint32, breakdowns int) bool {
	if total(cells) < p.GroupMinimum || slices.Min(slices.Collect(maps.Values(cells))) < p.CellMinimum {
		return false
	}
	for b := range breakdowns {
		pairs, island := map[[2]int]uint32{}, map[int]int{}
		for x := range cells {
			island[x[b]] = x[b]
		}
		for x := range cells {
			for h := range island {
				y := x
				y[b] = h
				pairs[[2]int{x[b], h}] += min(cells[x], cells[y])
			}
		}
		for range len(island) {
			for ends, n := range pairs {
				if n >= p.GroupMinimum {
					island[ends[0]] = min(island[ends[0]], island[ends[1]])
				}
			}
		}
		if len(slices.Compact(slices.Collect(maps.Values(island)))) > 1 {
			return false
		}
	}
	return true
}

func referenceChain(fields ...[]byte) (h [32]byte) {
	for _, field := range fields {
		h = sha256.Sum256(slices.Concat([]byte{2}, h[:], field))
	}
	return h
}

func number(n uint32) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }

func referenceDeal(rows [32]byte, serials []uint32) map[uint32]int {
	keys := map[uint32][]byte{}
	for _, serial := range serials {
		key := referenceChain([]byte("quorumglass/v3/precinct"), rows[:], number(serial))
		keys[serial] = key[:]
	}
	dealt := map[uint32]int{}
	for place, serial := range slices.SortedFunc(maps.Keys(keys), func(a, b uint32) int { return bytes.Compare(keys[a], keys[b]) }) {
		dealt[serial] = place % max(1, len(serials)/100)
	}
	return dealt
}

func referenceDigest(sums []Sum) [32]byte {
	fields := [][]byte{[]byte("quorumglass/v3/plan"), number(uint32(len(sums)))}
	for _, sum := range sums {
		switch sum.Kind {
		case OfEveryone:
			fields = append(fields, number(0), number(sum.Ballots))
		case OfGroup:
			fields = append(fields, number(1), number(sum.Group.Breakdown), number(sum.Group.Index), number(sum.Ballots))
		case OfPrecinct:
			fields = append(fields, number(2), number(sum.Ballots))
		}
	}
	return referenceChain(fields...)
}

func total[K comparable](counts map[K]uint32) (all uint32) {
	for _, ballots := range counts {
		all += ballots
	}
	return all
}
