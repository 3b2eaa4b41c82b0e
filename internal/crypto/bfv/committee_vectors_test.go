package bfv_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// This saves writing vectors by hand. It is off because the test then checks nothing.
// Turn it on only for a change of format that is meant. See journal/folded-slices.md.
var recordCommittee = flag.Bool("record-committee", false, "write new vectors to testdata/committee; old archives may then be unreadable")

// A recording is one folder of messages, and a list of all that follows from them.
type recording struct {
	t      *testing.T
	folder string
	facts  map[string]any
}

// check is for steps that the replay cannot go on without.
func check[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r recording) file(name string, record func() []byte) []byte {
	path := filepath.Join(r.folder, name)
	if *recordCommittee {
		check(0, os.MkdirAll(r.folder, 0o755))
		check(0, os.WriteFile(path, record(), 0o644))
	}
	return check(os.ReadFile(path))
}

func (r recording) note(name string, digest bfv.Digest) {
	r.facts[name] = hex.EncodeToString(digest[:])
}

func seedOf(parts ...any) [32]byte { return sha256.Sum256([]byte(fmt.Sprint(parts...))) }

// TestCommitteeVectors replays recorded polls of version 3. Proofs are random, so their
// format is pinned by verifying old ones. All else is made again, and compared with facts.json.
func TestCommitteeVectors(t *testing.T) {
	for name, poll := range map[string]struct {
		profile                             bfv.Profile
		members, threshold, options, groups int
		locked                              bool
		ranges                              []bfv.SlotRange
	}{
		"standard": {bfv.Standard, 3, 2, 16, 0, false, []bfv.SlotRange{{From: 0, To: 16}}},
		"toy":      {bfv.Toy, 6, 5, 10, 0, true, []bfv.SlotRange{{From: 0, To: 10}}},
		"toy-wide": {bfv.Toy, 2, 2, 250, 21, true, []bfv.SlotRange{{From: 0, To: 250}, {From: 4, To: 4}, {From: 200, To: 249}}},
	} {
		t.Run(name, func(t *testing.T) {
			spec := bfv.Spec{
				Version: bfv.V3, Profile: poll.profile, Members: poll.members, Threshold: poll.threshold, MaxBallots: 1000, MaxWeight: 1000,
				Questions: []question.Question{{Options: poll.options, Min: 1, Max: 1}},
			}
			if poll.groups > 0 {
				spec.Breakdowns, spec.Uses, spec.GroupMin, spec.CellMin = []uint32{uint32(poll.groups)}, []uint32{0}, 2, 1
			}
			p := &replay{recording: recording{t, filepath.Join("testdata", "committee", name), map[string]any{}}}
			p.draw(spec, poll.locked)
			p.deal()
			p.decrypt(p.total(poll.ranges))

			now := append(check(json.MarshalIndent(p.facts, "", " ")), '\n')
			if diff := cmp.Diff(string(p.file("facts.json", func() []byte { return now })), string(now)); diff != "" {
				t.Errorf("(-recorded +now):\n%s", diff)
			}
		})
	}
}

type replay struct {
	recording
	job      *bfv.Job
	secrets  []*bfv.OperatorSecret
	keys     []*bfv.OperatorKey
	dealings map[int][]byte
	key      *bfv.Key
	slices   [][]byte
}

// draw gives member 1 a key that was made for version 2.
func (p *replay) draw(spec bfv.Spec, locked bool) {
	network, id := seedOf("network"), seedOf("job")
	addSeat := func(version bfv.Version) bfv.Digest {
		seat := len(p.keys) + 1
		seed := seedOf("operator ", seat)
		secret := check(bfv.NewOperatorSecret(spec.Profile, network, seed[:]))
		key := secret.PublicFor(version)
		if !bytes.Equal(p.file(fmt.Sprint("operator-key-", seat), key.Bytes), key.Bytes()) {
			p.t.Errorf("seat %d's seed gives another key", seat)
		}
		p.secrets, p.keys = append(p.secrets, secret), append(p.keys, key)
		p.note(fmt.Sprint("operator_seed_", seat), seed)
		p.note(fmt.Sprint("operator_key_digest_", seat), key.Digest())
		return key.Digest()
	}
	var members []bfv.Member
	for version := bfv.V2; len(members) < spec.Members; version = bfv.V3 {
		identity := seedOf("identity ", len(members)+1)
		members = append(members, bfv.Member{Identity: identity[:], KeyDigest: addSeat(version)})
	}
	if locked {
		spec.LockKey = addSeat(bfv.V3)
	}
	params := check(bfv.NewParams(spec))
	p.job = check(bfv.NewJob(network, id, params, members))
	p.note("network", network)
	p.note("job_digest", p.job.Digest())
	p.facts["params"] = map[string]any{
		"profile": spec.Profile.String(), "members": spec.Members, "threshold": spec.Threshold, "locked": locked,
		"slots": params.Slots, "decrypted": params.Decrypted, "smudged": params.Smudged, "beta": params.Beta,
	}
}

func (p *replay) deal() {
	params := p.job.Params()
	var dealings, keyParts [][]byte
	p.dealings = map[int][]byte{}
	for dealer := 1; dealer <= params.Threshold; dealer++ {
		dealing := p.file(fmt.Sprint("dealing-", dealer), func() []byte { return check(p.job.Deal(dealer, p.keys)) })
		if err := p.job.VerifyDealing(dealer, p.keys, dealing); err != nil {
			p.t.Fatalf("the dealing of member %d: %v", dealer, err)
		}
		p.dealings[dealer], dealings = dealing, append(dealings, dealing)
		keyParts = append(keyParts, check(params.SplitDealing(dealing)).KeyPart)
	}
	p.key, p.slices = check(bfv.SumKey(params.Profile, keyParts...)), check(params.SumSlices(dealings))
	p.note("key_digest", p.key.Digest())
	for i, slice := range p.slices {
		p.note(fmt.Sprint("slice_sha256_", i+1), sha256.Sum256(slice))
	}
}

func (p *replay) total(ranges []bfv.SlotRange) *bfv.Total {
	params := p.job.Params()
	total := check(params.ParseTotal(p.file("total", func() []byte {
		var sums []bfv.Sum
		for _, slots := range ranges {
			var seed [bfv.SeedSize]byte
			rand.Read(seed[:])
			counts := make([]uint64, params.CountsLen())
			counts[slots.From] = 777
			sums = append(sums, bfv.Sum{SlotRange: slots, Ciphertext: check(p.job.Encrypt(p.key, counts, seed))})
		}
		return check(params.NewTotal(seedOf("context"), sums)).Bytes()
	})))
	p.facts["ranges"] = total.Ranges()
	p.note("total_context", total.Context())
	p.note("total_c1_digest", total.C1Digest())
	p.note("total_digest", total.Digest())
	return total
}

// decrypt takes the shares of the last t members.
func (p *replay) decrypt(total *bfv.Total) {
	params := p.job.Params()
	var values []bfv.MemberValue
	for member := params.Members - params.Threshold + 1; member <= params.Members; member++ {
		slice := p.slices[member-1]
		fresh := check(check(p.job.PrepareShare(p.key.Digest(), member, p.secrets[member-1], slice)).Answer(total))
		data := p.file(fmt.Sprint("share-", member), func() []byte { return append(fresh.Value, fresh.Proof...) })
		share := bfv.Share{Value: data[:total.ValueSize()], Proof: data[total.ValueSize():]}
		if err := check(p.job.NewShareVerifier(p.key.Digest(), member, nil, slice)).VerifyAnswer(total, share); err != nil {
			p.t.Errorf("the share of member %d: %v", member, err)
		}
		if !bytes.Equal(fresh.Value, share.Value) {
			p.t.Errorf("member %d now gives another value", member)
		}
		values = append(values, bfv.MemberValue{Member: member, Value: share.Value})
	}
	p.resume(total, values[0])

	var pad []byte
	if lock := params.Members; params.Locked() {
		release := p.file("release", func() []byte { return check(p.job.Release(p.secrets[lock], p.keys, p.dealings)) })
		pad = check(p.job.VerifyRelease(p.keys[lock], p.slices[lock], release))
		p.note("pad_sha256", sha256.Sum256(pad))
	}
	p.facts["slots"] = check(params.Recombine(total.C0(), values, pad))
}

// resume pins what members keep on their disks.
func (p *replay) resume(total *bfv.Total, want bfv.MemberValue) {
	stored := p.file(fmt.Sprint("opening-", want.Member), func() []byte {
		return check(p.job.Open(p.key.Digest(), want.Member, p.secrets[want.Member-1], p.slices[want.Member-1])).Bytes()
	})
	if got := check(check(p.job.ResumeShare(check(bfv.ParseOpening(stored)))).Answer(total)); !bytes.Equal(got.Value, want.Value) {
		p.t.Error("the stored opening gives another value")
	}
}
