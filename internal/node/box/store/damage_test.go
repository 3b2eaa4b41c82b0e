package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// encoded returns a small ballot of poll 1 in version 3's encoding, with noise for its cryptography. Its proof may have some bytes planted.
func encoded(serial uint32, planted ...byte) Ballot {
	const ciphertext, proof, signature = 60, 40, 64
	order := binary.LittleEndian
	noise := make([]byte, ciphertext+proof+signature)
	rand.NewChaCha8([32]byte{byte(serial)}).Read(noise)
	credential := slices.Concat(order.AppendUint64(nil, 1), order.AppendUint32(nil, serial), make([]byte, 8), order.AppendUint64(nil, 1), noise[:96])
	data := slices.Concat(order.AppendUint64(nil, 3<<56|1), noise[:32], credential, make([]byte, 65), order.AppendUint16(nil, ciphertext),
		noise[:ciphertext], planted, noise[ciphertext:])
	stub, encrypted, proved, err := ballot.Pieces(data)
	return Ballot{records.Row(must(ballot.RowOf(data))), [][]byte{stub, encrypted}, must(proved, err)}
}

// holding returns a store that has signed for some ballots, and the one segment that they are in.
func holding(t *testing.T, ballots ...Ballot) (*rig, string) {
	r := newRig(t)
	r.keep(10, ballots...)
	for _, b := range ballots {
		r.take(mine, b)
	}
	return r, r.disk.Files(segments, "")[0]
}

func (r *rig) loseIndex(meanwhile ...func()) {
	r.openOn(r.disk, append(meanwhile, func() { r.disk.RemoveAll("box/index") })...)
	r.Mark()
	r.tidyAt(100)
}

func TestAFlippedBitCostsOnlyThePartThatItIsIn(t *testing.T) {
	ballots := []Ballot{encoded(1), encoded(2), encoded(3)}
	h := newRecord(ballots[0], promise{}).header
	for at := int64(0); at < 3*h.size(); at++ {
		hit, within := int(at/h.size()), at%h.size()
		if within > headerSize && at%16 != 0 {
			continue
		}
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			r, file := holding(t, ballots...)
			r.disk.Flip(file, at)
			r.loseIndex()
			for i, b := range ballots {
				r.want(i != hit || within < headerSize, "whole", b)
				r.want(i != hit || within < headerSize || within >= headerSize+int64(h.BareSize), "bare", bareOf(b))
			}
			if level := r.Progress().Level; level != (within < headerSize) {
				t.Errorf("it is level: %t", level)
			}
		})
	}
}

func TestWhatCouldNotBeParsedIsKeptUntilTheStoreIsLevel(t *testing.T) {
	for _, ending := range []string{"it reads rightly again", "a copy is fetched"} {
		b := encoded(1)
		r, file := holding(t, b)
		flip := func() {
			r.disk.Flip(file, 3)
			r.disk.Flip(file, headerSize+300)
		}
		r.loseIndex(flip)
		r.openOn(r.disk)
		r.Mark()
		if r.tidyAt(200); !slices.Contains(r.disk.Files(segments, ""), file) || r.Progress().Level {
			t.Fatal("it deleted what it could not read, or is level without it")
		}
		if ending == "a copy is fetched" {
			must(0, r.Fill(t.Context(), []Ballot{b}))
		} else {
			r.openOn(r.disk, flip)
			r.Mark()
		}
		if r.tidyAt(300); !r.has(b) || len(r.disk.Files(segments, "")) != 1 {
			t.Errorf("after %s it lacks the ballot, or keeps dead bytes", ending)
		}
	}
}

func TestARecordThatAVoterPlantedIsNotBelieved(t *testing.T) {
	victim, last := encoded(1), encoded(3)
	forged := newRecord(Ballot{victim.Row, [][]byte{[]byte("false")}, []byte("proof")}, promise{})
	r, file := holding(t, victim, encoded(2, slices.Concat(forged.pieces...)...), last)
	host := newRecord(victim, promise{}).size()
	r.disk.Flip(file, host)
	r.disk.Flip(file, host+headerSize+7)
	r.loseIndex()
	r.want(true, "after a search", victim, last)
}

type badSector struct{ *bytes.Reader }

func (b badSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 2*blockSize && offset+int64(len(p)) > blockSize {
		return 0, syscall.EIO
	}
	return b.Reader.ReadAt(p, offset)
}

func TestABadSectorHidesNoneOfItsNeighbours(t *testing.T) {
	data := bytes.Repeat([]byte{7}, 3*blockSize)
	got := bytes.Repeat([]byte{9}, len(data)-100)
	must(forgivingFile{badSector{bytes.NewReader(data)}}.ReadAt(got, 100))
	if clear(data[blockSize : 2*blockSize]); !bytes.Equal(got, data[100:]) {
		t.Error("more is lost than the bad block")
	}
}

func TestAStoreIsLevelOnlyByWhatItHasRead(t *testing.T) {
	r, file := holding(t, encoded(1))
	if r.Store.Mark(); r.Progress().Level {
		t.Fatal("it is level by its index")
	}
	r.Mark()
	late := encoded(2)
	r.keep(10, late)
	if r.take(mine, late); !r.Progress().Level {
		t.Fatal("it is not level after a scrub")
	}
	r.disk.Flip(file, r.disk.Written.Load()-1)
	if r.has(late) || r.Progress().Level {
		t.Error("it is level, and knows that a ballot from after its mark is damaged")
	}
}

type unopenable struct {
	vfs.FS
	name string
}

func (d unopenable) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if name == d.name {
		return nil, syscall.EIO
	}
	return d.FS.Open(name, options...)
}

func TestASegmentThatCannotBeOpenedIsReplaced(t *testing.T) {
	b := encoded(1)
	r, file := holding(t, b)
	r.Close()
	r.Store = must(Open(configOf(unopenable{r.disk, file}, "box")))
	if r.Mark(); r.has(b) || r.Progress().Missing != 1 {
		t.Fatalf("its ballot is not wanted: %+v", r.Progress())
	}
	if must(0, r.Fill(t.Context(), []Ballot{b})); !r.has(b) || !r.Progress().Level {
		t.Error("a fetched copy does not mend it")
	}
}
