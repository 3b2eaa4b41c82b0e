package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// No proof is made here. Each takes about the processor time that it would.
const (
	costPerBallot = 400 * time.Microsecond
	costToApply   = 200 * time.Microsecond
	costToDeal    = 60 * time.Millisecond
	// A share that rests on an anchor takes a twentieth of the work of one that does not.
	costToAnchor, costToShare = 40 * time.Millisecond, 2 * time.Millisecond
)

func costToVerify(command *rulespb.Command) time.Duration {
	switch write := command.GetWrite().GetWrite(); {
	case write.GetDeal() != nil:
		return costToDeal / 4
	case write.GetSetAnchor() != nil:
		return costToAnchor / 4
	case write.GetGiveShare() != nil:
		return costToShare
	}
	return costToApply
}

const (
	profile = bfv.Toy
	options = 3
	funds   = 10_000
	fee     = 100
)

func hashOf(parts ...any) []byte {
	hash := sha256.Sum256(fmt.Appendln(nil, parts...))
	return hash[:]
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A network is a genesis and its keys. Runs of one size share it, and never change it.
type network struct {
	genesis                  *genesis.Genesis
	checker                  *authority.Checker
	seals                    seal.Network
	replicaKeys, gatewayKeys []ed25519.PrivateKey
	operators                [][]byte
	registrations            []*rulespb.Command
}

var (
	requester, registrar = hashOf("requester"), hashOf("registrar")

	networks sync.Map
)

func networkOf(size workload.Network, leastWindow time.Duration) *network {
	size.RoundTripMs = 0
	found, _ := networks.LoadOrStore([2]any{size, leastWindow}, sync.OnceValue(func() *network { return found(size, leastWindow) }))
	return found.(func() *network)()
}

func newKey(parts ...any) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(hashOf(parts...)) }
func public(key ed25519.PrivateKey) []byte   { return key.Public().(ed25519.PublicKey) }

func found(size workload.Network, leastWindow time.Duration) *network {
	g := genesis.New("simulation", profile.String())
	// The network's id decides every draw, and so what each seed stands for. This keeps it from changing with the edition.
	g.Edition = 0
	g.Signers, g.MinStake, g.MinWindowMs = size.Quorum(), 1, max(leastWindow.Milliseconds(), 1)
	g.Accounts = []genesis.Account{{Key: requester, Balance: funds}}
	n := &network{genesis: g}
	for i := range size.Ledgers {
		n.replicaKeys = append(n.replicaKeys, newKey("replica", i))
		g.Replicas = append(g.Replicas, genesis.Replica{Key: public(n.replicaKeys[i])})
	}
	for i := range size.Gateways {
		n.gatewayKeys = append(n.gatewayKeys, newKey("gateway", i))
		g.Gateways = append(g.Gateways, genesis.Gateway{Key: public(n.gatewayKeys[i]), URL: fmt.Sprint("gateway-", i+1)})
	}
	for i := range size.Operators {
		key := hashOf("operator", i)
		n.operators, g.Accounts = append(n.operators, key), append(g.Accounts, genesis.Account{Key: key, Balance: funds})
		register := &api.Register{Stake: funds / 2, Key: &api.EpochKey{Epoch: 1, Digest: hashOf("digest", i), Hash: hashOf("key", i)}}
		write := &api.Write{ExpiresMs: bigBang.Add(time.Minute).UnixMilli(), Action: &api.Write_Register{Register: register}}
		command := &rulespb.Command_Write{Write: &rulespb.Write{Id: hashOf("register", i), Signer: key, Write: write}}
		n.registrations = append(n.registrations, &rulespb.Command{Kind: command})
	}
	beacontest.Enrol(g, 1)
	n.checker, n.seals = must(authority.New(g)), seal.NewNetwork(g)
	return n
}

// A vote is a ballot with no proof: its kind says what a check of one would find.
// Its ciphertext has no noise and no mask, so shares of zero decrypt any sum of them.
type vote struct {
	ballot.Entry
	poll       *poll
	kind       plan.Kind
	ciphertext []byte
}

func (p *poll) newVote(number int, s plan.Submission) *vote {
	elements := make([]field.Element, profile.Degree()+options)
	elements[0] = field.Element(number + 1) // so that no two are alike
	elements[profile.Degree()+s.Answer[0]] = p.Weight(s.Serial) * (field.Q / (p.params.MaxWeight + 1))
	v := &vote{poll: p, kind: s.Kind, ciphertext: field.AppendPacked(nil, elements)}
	v.Entry = ballot.Entry{
		Serial: uint32(s.Serial), Weight: p.Weight(s.Serial),
		Digest: bfv.Digest(hashOf("ballot", p.Index, number)), CiphertextDigest: bfv.CiphertextDigest(v.ciphertext),
	}
	return v
}

// newBatch sums some votes of one poll, and has the signers' word for it.
func newBatch(votes []*vote, signers []int) *rulespb.Batch {
	p := votes[0].poll
	sum := must(bfv.NewCiphertext(profile, p.params.Slots))
	var statement ballot.Batch
	for _, v := range votes {
		sum.Add(must(bfv.ParseCiphertext(profile, p.params.Slots, v.ciphertext)))
		statement.Entries = append(statement.Entries, v.Entry)
	}
	var signatures []ballot.Signature
	for _, member := range signers {
		signatures = append(signatures, ballot.Signature{Member: member})
	}
	encoded := sum.Bytes()
	statement.SumDigest = bfv.CiphertextDigest(encoded)
	return &rulespb.Batch{Job: p.job, Certificate: records.Certificate(statement, signatures), Sum: encoded}
}

var (
	keyPart   = field.AppendPacked(nil, make([]field.Element, profile.Degree()))
	zeroShare = field.AppendPacked(nil, make([]field.Element, options))
)
