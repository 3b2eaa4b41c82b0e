package records_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

var network = records.Network{ID: [32]byte{1}, Profile: bfv.Toy}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSpec() *api.JobSpec {
	return &api.JobSpec{
		Title: "Déjeuner",
		Questions: []*api.Question{
			{Text: "What?", Options: []string{"soup", "pie"}, Min: 1, Max: 1},
			{Text: "How good?", Options: []string{"cook", "room"}, Kind: api.Question_KIND_SCALE, Max: 4},
		},
		Committee: 3, Threshold: 2,
		Registrar: make([]byte, 32),
		MaxVoters: 10, MaxWeight: 10,
		KeygenWindowMs: 1000, DecryptWindowMs: 1000,
	}
}

func TestParams(t *testing.T) {
	if params := must(records.Params(bfv.Toy, newSpec())); params.Slots != 12 || len(params.Questions) != 2 {
		t.Errorf("got %+v", params)
	}
	long := func(n int) string { return strings.Repeat("x", n) }
	for name, spoil := range map[string]func(*api.JobSpec){
		"nothing at all":         func(s *api.JobSpec) { s.Reset() },
		"no question":            func(s *api.JobSpec) { s.Questions = nil },
		"a nil question":         func(s *api.JobSpec) { s.Questions[0] = nil },
		"too many picks":         func(s *api.JobSpec) { s.Questions[0].Max = math.MaxUint32 },
		"too many scores":        func(s *api.JobSpec) { s.Questions[1].Max = 200 },
		"a minority threshold":   func(s *api.JobSpec) { s.Threshold = 1 },
		"a huge committee":       func(s *api.JobSpec) { s.Committee, s.Threshold = math.MaxUint32, math.MaxUint32 },
		"too much weight":        func(s *api.JobSpec) { s.MaxWeight = math.MaxUint64 },
		"an unknown kind":        func(s *api.JobSpec) { s.Questions[0].Kind = 256 },
		"too few labels":         func(s *api.JobSpec) { s.Questions[1].Labels = []string{"bad", "good"} },
		"labels on picks":        func(s *api.JobSpec) { s.Questions[0].Labels = []string{"one"} },
		"one group":              func(s *api.JobSpec) { s.Groups, s.GroupMinimum = []string{"a"}, 5 },
		"a group twice":          func(s *api.JobSpec) { s.Groups, s.GroupMinimum = []string{"a", "a"}, 5 },
		"groups of one voter":    func(s *api.JobSpec) { s.Groups, s.GroupMinimum = []string{"a", "b"}, 1 },
		"a minimum of no groups": func(s *api.JobSpec) { s.GroupMinimum = 5 },
		"no voter":               func(s *api.JobSpec) { s.MaxVoters = 0 },
		"too many voters":        func(s *api.JobSpec) { s.MaxVoters = records.MaxVoters + 1 },
		"a short registrar":      func(s *api.JobSpec) { s.Registrar = s.Registrar[1:] },
		"no key window":          func(s *api.JobSpec) { s.KeygenWindowMs = 0 },
		"an endless window":      func(s *api.JobSpec) { s.DecryptWindowMs = math.MaxInt64 },
		"a long title":           func(s *api.JobSpec) { s.Title = long(records.MaxTitle + 1) },
		"a long question":        func(s *api.JobSpec) { s.Questions[0].Text = long(records.MaxQuestion + 1) },
		"a long option":          func(s *api.JobSpec) { s.Questions[0].Options[1] = long(records.MaxOption + 1) },
		"a terminal escape":      func(s *api.JobSpec) { s.Title = "\x1b[2J" },
		"broken UTF-8":           func(s *api.JobSpec) { s.Title = "\xff" },
		"too much text": func(s *api.JobSpec) {
			s.Questions = slices.Repeat([]*api.Question{{Text: long(records.MaxQuestion), Options: []string{"yes"}, Max: 1}}, 32)
		},
	} {
		spec := newSpec()
		spoil(spec)
		if _, err := records.Params(bfv.Toy, spec); api.ReasonOf(err) != api.Reason_REASON_INVALID_JOB {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// This goes by reflection so that it fails when a field is added and not absorbed.
func TestRequestDigestCoversEveryField(t *testing.T) {
	t.Run("version 2", func(t *testing.T) { testRequestDigest(t, 0, 100) })
	t.Run("version 3", func(t *testing.T) { testRequestDigest(t, records.Version, math.MaxInt32) })
}

func testRequestDigest(t *testing.T, version uint32, fieldsBelow protoreflect.FieldNumber) {
	requested := &api.Requested{Spec: newSpec(), Gateways: []*api.Gateway{{}}}
	requested.Spec.Version = version
	requested.Spec.Groups, requested.Spec.Gateways = []string{"north"}, []*api.Gateway{{}}
	requested.Spec.Questions[1].Labels = []string{"poor"}
	seen := map[[32]byte]string{network.RequestDigest(1, requested): "nothing"}
	expectNew := func(change string, digest [32]byte) {
		if earlier, ok := seen[digest]; ok {
			t.Errorf("changing %s gives the same digest as changing %s", change, earlier)
		}
		seen[digest] = change
	}
	expectNew("the number", network.RequestDigest(2, requested))
	expectNew("the network", records.Network{}.RequestDigest(1, requested))
	for _, m := range []protoreflect.Message{requested.ProtoReflect(), requested.Spec.ProtoReflect(), requested.Spec.Questions[1].ProtoReflect(),
		requested.Gateways[0].ProtoReflect(), requested.Spec.Gateways[0].ProtoReflect()} {
		for i := range m.Descriptor().Fields().Len() {
			if field := m.Descriptor().Fields().Get(i); field.Name() != "digest" && field.Message() == nil && field.Number() < fieldsBelow {
				change(m, field)
				expectNew(string(field.FullName()), network.RequestDigest(1, requested))
			}
		}
	}
}

func change(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	value := protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.StringKind: "changed",
		protoreflect.BytesKind:  []byte("changed"),
		protoreflect.Uint32Kind: uint32(77),
		protoreflect.Uint64Kind: uint64(77),
		protoreflect.BoolKind:   true,
		protoreflect.EnumKind:   protoreflect.EnumNumber(5),
		protoreflect.Int64Kind:  int64(77),
	}[field.Kind()])
	switch {
	case !field.IsList():
		m.Set(field, value)
	case m.Has(field):
		m.Mutable(field).List().Set(0, value)
	default:
		m.Mutable(field).List().Append(value)
	}
}

// A change to this answer would part every past job from its digest.
func TestKnownRequestDigest(t *testing.T) {
	got := fmt.Sprintf("%x", network.RequestDigest(1, &api.Requested{TimeMs: 2, Spec: newSpec()}))
	if want := "d949fcc1f158c965025f4fd209985fa57d0326c0952772fec990d39b238ed936"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func identity(member int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(member)}, ed25519.SeedSize))
}

func keyedJob() (job *api.Job, key []byte) {
	job = &api.Job{Id: 1, Requested: &api.Requested{Spec: newSpec()}, Drawn: new(api.Drawn)}
	requestDigest := network.RequestDigest(job.Id, job.Requested)
	job.Requested.Digest = requestDigest[:]
	for member := 1; member <= 3; member++ {
		job.Drawn.Committee = append(job.Drawn.Committee,
			&api.Member{Operator: identity(member).Public().(ed25519.PublicKey), Key: &api.EpochKey{Digest: make([]byte, 32)}})
	}
	jobDigest := must(network.Bind(job.Requested, must(records.Params(bfv.Toy, job.Spec())), job.Drawn.Committee)).Digest()
	job.Drawn.JobDigest = jobDigest[:]
	key = make([]byte, bfv.Toy.KeySize())
	keyDigest := bfv.KeyDigest(key)
	job.Keyed = &api.Keyed{KeyDigest: keyDigest[:]}
	return job, key
}

func TestPollIsBoundToItsRecord(t *testing.T) {
	honest, key := keyedJob()
	if p := must(network.Poll(honest, key)); p.Number != 1 || p.Job.Params().MaxBallots != 10 {
		t.Errorf("got %+v", p)
	}
	for name, forge := range map[string]func(*api.Job){
		"options swapped":   func(j *api.Job) { slices.Reverse(j.Spec().Questions[0].Options) },
		"members reordered": func(j *api.Job) { slices.Reverse(j.Drawn.Committee) },
		"a member's key":    func(j *api.Job) { j.Drawn.Committee[0].Key = nil },
		"a member dropped":  func(j *api.Job) { j.Drawn.Committee = j.Drawn.Committee[1:] },
		"another key":       func(j *api.Job) { j.Keyed.KeyDigest[0]++ },
		"no request":        func(j *api.Job) { j.Requested = nil },
		"no draw":           func(j *api.Job) { j.Drawn = nil },
		"no key":            func(j *api.Job) { j.Keyed = nil },
	} {
		forged := proto.CloneOf(honest)
		forge(forged)
		if _, err := network.Poll(forged, key); api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCertificate(t *testing.T) {
	job, _ := keyedJob()
	context := must(network.Job(job))
	batch := ballot.Batch{
		JobDigest: context.Digest(),
		KeyDigest: bfv.Digest(job.Keyed.KeyDigest),
		Entries:   []ballot.Entry{{Serial: 1, Weight: 2, Digest: bfv.Digest{3}}, {Serial: 4, Weight: 5, Digest: bfv.Digest{6}}},
		SumDigest: bfv.Digest{7},
	}
	honest := records.Certificate(batch, []ballot.Signature{
		{Member: 3, Bytes: ballot.SignBatch(identity(3), batch.ID())},
		{Member: 1, Bytes: ballot.SignBatch(identity(1), batch.ID())},
	})
	if got := must(records.VerifyCertificate(context, job, honest)); got.ID() != batch.ID() {
		t.Errorf("got %+v, want %+v", got, batch)
	}
	for name, forge := range map[string]func(*api.Certificate){
		"nothing at all":      func(c *api.Certificate) { c.Reset() },
		"one signature":       func(c *api.Certificate) { c.Signatures = c.Signatures[:1] },
		"a ballot dropped":    func(c *api.Certificate) { c.Entries = c.Entries[:1] },
		"a nil ballot":        func(c *api.Certificate) { c.Entries[0] = nil },
		"a weight that wraps": func(c *api.Certificate) { c.Entries[0].Weight += 1 << 32 },
		"a long digest":       func(c *api.Certificate) { c.SumDigest = append(c.SumDigest, 0) },
	} {
		forged := proto.CloneOf(honest)
		forge(forged)
		if _, err := records.VerifyCertificate(context, job, forged); api.ReasonOf(err) != api.Reason_REASON_BAD_CERTIFICATE {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRefusal(t *testing.T) {
	for err, want := range map[error]api.Reason{
		nil:                                     api.Reason_REASON_UNSPECIFIED,
		fmt.Errorf("%w", ballot.ErrIneligible):  api.Reason_REASON_INELIGIBLE,
		bfv.ErrBadProof:                         api.Reason_REASON_BAD_PROOF,
		errors.New("unheard of"):                api.Reason_REASON_MALFORMED,
		api.Refuse(api.Reason_REASON_GONE, "x"): api.Reason_REASON_GONE,
	} {
		if got := api.ReasonOf(records.Refusal(err)); got != want {
			t.Errorf("Refusal(%v) is %v, want %v", err, got, want)
		}
	}
}
