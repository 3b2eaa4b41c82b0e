package beacon_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/cloudflare/circl/ecc/bls12381"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A key is all the shares of a network in which k is 3 of 5.
type key struct {
	beacontest.Shares
	genesis *genesis.Genesis
}

func (k key) Sign(requested *api.Requested) *api.Beacon { return k.Beacon(k.genesis, requested) }

func ownBeacon(seed byte) (*genesis.Genesis, key) {
	g := genesis.New("test", "toy")
	checkpointtest.Enrol(g, 4, 5)
	return g, key{beacontest.Enrol(g, seed), g}
}

func TestARequestHasOneBeacon(t *testing.T) {
	g, key := ownBeacon(1)
	_, otherKey := ownBeacon(2)
	source, requested := must(beacon.NewSource(g)), &api.Requested{Digest: []byte("request")}
	good := key.Sign(requested)
	if err := source.Verify(requested, good); err != nil || !proto.Equal(good, key.Sign(requested)) {
		t.Fatalf("the beacon is not repeatable, or: %v", err)
	}
	var point bls12381.G1
	if err := point.SetBytes(good.Signature); err != nil {
		t.Fatal(err)
	}
	for name, bad := range map[string]*api.Beacon{
		"none":                   nil,
		"another request's":      key.Sign(&api.Requested{Digest: []byte("other")}),
		"another key's":          otherKey.Sign(requested),
		"one replica's part":     {Signature: key.Shares[0].Part(requested)},
		"with a byte after it":   {Signature: append(slices.Clone(good.Signature), 0)},
		"encoded uncompressed":   {Signature: point.Bytes()},
		"the identity's in full": {Signature: append([]byte{0xc0}, make([]byte, 47)...)},
	} {
		if err := source.Verify(requested, bad); !errors.Is(err, beacon.ErrBadBeacon) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for bit := range 8 { // the first byte has the encoding's flags
		flipped := slices.Clone(good.Signature)
		flipped[0] ^= 1 << bit
		if source.Verify(requested, &api.Beacon{Signature: flipped}) == nil {
			t.Errorf("bit %d does not matter", bit)
		}
	}
}

func TestUnusableKeys(t *testing.T) {
	identity := append([]byte{0xc0}, make([]byte, 95)...)
	for name, spoil := range map[string]func(*genesis.Genesis){
		"no key":                   func(g *genesis.Genesis) { g.BeaconKey = nil },
		"the identity as key":      func(g *genesis.Genesis) { g.BeaconKey = identity },
		"a key of the other group": func(g *genesis.Genesis) { g.BeaconKey = bls12381.G1Generator().BytesCompressed() },
		"the identity as a share":  func(g *genesis.Genesis) { g.Replicas[2].BeaconKey = identity },
	} {
		g, _ := ownBeacon(1)
		spoil(g)
		if _, err := beacon.NewSource(g); !errors.Is(err, beacon.ErrInvalidSource) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCheckDraw(t *testing.T) {
	g, key := ownBeacon(1)
	operators := new(api.Registry)
	for i := range byte(20) {
		operators.Entries = append(operators.Entries, &api.Registry_Entry{Operator: bytes.Repeat([]byte{i}, 32), Stake: uint64(i) + 1})
	}
	registry := must(proto.Marshal(operators))
	hash := sha256.Sum256(registry)
	requested := &api.Requested{Spec: &api.JobSpec{Committee: 5}, RegistryHash: hash[:]}
	digest := must(records.NewNetwork(g)).RequestDigest(7, requested)
	requested.Digest = digest[:]
	drawWith := func(randomness *api.Beacon) *api.Drawn {
		drawn := &api.Drawn{Beacon: randomness}
		identities, _ := must(records.NewRegistry(operators.Entries)).Draw(requested, randomness)
		for _, identity := range identities {
			drawn.Committee = append(drawn.Committee, &api.Member{Operator: identity})
		}
		return drawn
	}
	honest := &api.Job{Id: 7, Requested: requested, Drawn: drawWith(key.Sign(requested))}

	source := must(beacon.NewSource(g))
	if err := source.CheckDraw(honest, registry); err != nil {
		t.Fatal(err)
	}
	operators.Entries[0].Stake++
	if err := source.CheckDraw(honest, must(proto.Marshal(operators))); !errors.Is(err, beacon.ErrWrongDraw) {
		t.Errorf("another registry: %v", err)
	}
	operators.Entries[0].Stake--
	for name, forge := range map[string]func(*api.Job){
		"a member replaced":    func(j *api.Job) { j.Drawn.Committee[4].Operator = make([]byte, 32) },
		"a member dropped":     func(j *api.Job) { j.Drawn.Committee = j.Drawn.Committee[:4] },
		"members reordered":    func(j *api.Job) { slices.Reverse(j.Drawn.Committee) },
		"a beacon of choice":   func(j *api.Job) { j.Drawn = drawWith(key.Sign(new(api.Requested))) },
		"another job's number": func(j *api.Job) { j.Id++ },
		"an earlier request":   func(j *api.Job) { j.Requested.TimeMs-- },
		"no request":           func(j *api.Job) { j.Requested = nil },
		"a false excuse": func(j *api.Job) {
			j.Drawn, j.Final = nil, &api.Final{Failure: api.Failure_FAILURE_NOT_ENOUGH_OPERATORS}
		},
	} {
		forged := proto.CloneOf(honest)
		forge(forged)
		if err := source.CheckDraw(forged, registry); !errors.Is(err, beacon.ErrWrongDraw) && !errors.Is(err, beacon.ErrBadBeacon) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func BenchmarkBeacon(b *testing.B) {
	g, key := ownBeacon(1)
	source, requested := must(beacon.NewSource(g)), &api.Requested{Digest: make([]byte, 32)}
	parts, other := key.Parts(requested), key.Sign(new(api.Requested))
	b.Run("part", func(b *testing.B) {
		for b.Loop() {
			key.Shares[0].Part(requested)
		}
	})
	b.Run("combine three that were verified before", func(b *testing.B) {
		for b.Loop() {
			source.Combine(requested, parts)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			source.Verify(requested, other) // a true one would be remembered
		}
	})
}
