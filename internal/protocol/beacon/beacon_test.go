package beacon_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/cloudflare/circl/ecc/bls12381"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func unhex(text string) []byte { return must(hex.DecodeString(text)) }

func ownBeacon(seed byte) (*genesis.Genesis, *beacon.Key) {
	key := must(beacon.NewKey(bytes.Repeat([]byte{seed}, 32)))
	g := genesis.New("test", "toy")
	g.BeaconKey, g.DrawWindowMs = key.Public(), 30_000
	return g, key
}

func withDrand(chain genesis.Drand) *genesis.Genesis {
	g, _ := ownBeacon(1)
	g.Drand = &chain
	return g
}

var quicknet = genesis.Drand{
	PublicKey: unhex("83cf0f2896adee7eb8b5f01fcad3912212c437e0073e911fb90022d3e760183c8c4b450b6a0a6c3ac6a5776a2d106451" +
		"0d1fec758c921cc22b0e17e63aaf4bcb5ed66304de9cf809bd274ca73bab4af5a6e9c76a4bc09e76eae8991ef5ece45a"),
	Scheme: beacon.SchemeQuicknet, GenesisTime: 1692803367, Period: 3,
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
		"with a round":           {Signature: good.Signature, Round: 1},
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

// The first round is from the public quicknet chain, and the second from the
// unchained chain in drand's own tests, whose times do not matter here.
func TestPublishedRounds(t *testing.T) {
	for _, c := range []struct {
		chain     genesis.Drand
		round     uint64
		signature string
	}{
		{quicknet, 1000, "b44679b9a59af2ec876b1a6b1ad52ea9b1615fc3982b19576350f93447cb1125e342b73a8dd2bacbe47e4b6b63ed5e39"},
		{
			genesis.Drand{
				PublicKey: unhex("8200fc249deb0148eb918d6e213980c5d01acd7fc251900d9260136da3b54836ce125172399ddc69c4e3e11429b62c11"),
				Scheme:    beacon.SchemeUnchained, Period: 3,
			},
			7601003,
			"af7eac5897b72401c0f248a26b612c5ef68e0ff830b4d78927988c89b5db3e997bfcdb7c24cb19f549830cd02cb854a1" +
				"143fd53a1d4e0713ded471260869439060d170a77187eb6371742840e43eccfa225657c4cc2d9619f7c3d680470c9743",
		},
	} {
		source := must(beacon.NewSource(withDrand(c.chain)))
		published := &api.Beacon{Round: c.round, Signature: unhex(c.signature)}
		dueMs := (c.chain.GenesisTime + int64(c.round-1)*c.chain.Period) * 1000
		for before, good := range map[int64]bool{0: false, 2999: false, 3000: true, 5999: true, 6000: false} {
			if err := source.Verify(&api.Requested{TimeMs: dueMs - before}, published); (err == nil) != good {
				t.Errorf("%s, requested %d ms before the round: %v", c.chain.Scheme, before, err)
			}
		}
		published.Round++
		if source.Verify(&api.Requested{TimeMs: dueMs}, published) == nil {
			t.Errorf("%s: an old round passes as the next", c.chain.Scheme)
		}
	}
}

func TestRequestBeforeTheChainBegins(t *testing.T) {
	round, due := must(beacon.NewSource(withDrand(quicknet))).Round(&api.Requested{TimeMs: 1})
	if round != 1 || due.Unix() != quicknet.GenesisTime {
		t.Errorf("round %d at %v", round, due)
	}
}

func TestUnusableChains(t *testing.T) {
	for name, spoil := range map[string]func(*genesis.Drand){
		"chained":                  func(c *genesis.Drand) { c.Scheme = "pedersen-bls-chained" },
		"not RFC 9380":             func(c *genesis.Drand) { c.Scheme = "bls-unchained-on-g1" },
		"another curve":            func(c *genesis.Drand) { c.Scheme = "bls-bn254-unchained-on-g1" },
		"a key of the other group": func(c *genesis.Drand) { c.Scheme = beacon.SchemeUnchained },
		"no key":                   func(c *genesis.Drand) { c.PublicKey = nil },
		"the identity as key":      func(c *genesis.Drand) { c.PublicKey = append([]byte{0xc0}, make([]byte, 95)...) },
		"too slow for the window":  func(c *genesis.Drand) { c.Period = 11 },
	} {
		chain := quicknet
		spoil(&chain)
		if _, err := beacon.NewSource(withDrand(chain)); !errors.Is(err, beacon.ErrInvalidSource) {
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
	signed := key.Sign(requested)
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			key.Sign(requested)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			if err := source.Verify(requested, signed); err != nil {
				b.Fatal(err)
			}
		}
	})
}
