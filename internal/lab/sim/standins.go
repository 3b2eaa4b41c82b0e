package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// No proof is made here. Each takes about the processor time that it would.
const (
	costPerBallot = 400 * time.Microsecond
	costToApply   = 200 * time.Microsecond
	costToDeal    = 60 * time.Millisecond
	// Most of a share can be prepared before there is a total.
	costToPrepare, costToShare = 40 * time.Millisecond, 2 * time.Millisecond
)

func costToVerify(command *rulespb.Command) time.Duration {
	switch write := command.GetWrite().GetWrite(); {
	case write.GetDeal() != nil:
		return costToDeal / 4
	case write.GetGiveShare() != nil:
		return costToPrepare / 4
	}
	return costToApply
}

const (
	profile = bfv.Toy
	options = 3
	funds   = 10_000
	fee     = 100
	// standingRoll is made at the founding, so polls are numbered from 2.
	standingRoll = 1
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
	scope                    intake.Scope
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
	g.Edition = genesis.ServiceEdition // the stand-ins carry no work, which edition 5 needs
	g.Signers, g.MinStake, g.MinWindowMs = size.Quorum(), 1, max(leastWindow.Milliseconds(), 1)
	g.Accounts = []genesis.Account{{Key: requester, Balance: funds}, {Key: registrar, Balance: funds}}
	n := &network{genesis: g}
	for i := range size.Ledgers {
		n.replicaKeys = append(n.replicaKeys, newKey("replica", i))
		g.Replicas = append(g.Replicas, genesis.Replica{Key: public(n.replicaKeys[i]), Keeper: public(newKey("keeper", i))})
	}
	for number := range size.Shards {
		var shard genesis.Shard
		for i := range size.Ledgers {
			shard.Boxes = append(shard.Boxes, genesis.NewBox(newKey("keeper", i), number, public(newKey("box", number, i)), ""))
		}
		g.Shards = append(g.Shards, shard)
	}
	for i := range size.Gateways {
		n.gatewayKeys = append(n.gatewayKeys, newKey("gateway", i))
		g.Gateways = append(g.Gateways, genesis.Gateway{Key: public(n.gatewayKeys[i]), URL: fmt.Sprint("gateway-", i+1)})
	}
	for i := range size.Operators {
		key := hashOf("operator", i)
		n.operators, g.Accounts = append(n.operators, key), append(g.Accounts, genesis.Account{Key: key, Balance: funds})
		register := &api.Register{Stake: funds / 2, Key: &api.EpochKey{Epoch: 1, Digest: hashOf("digest", i), Hash: hashOf("key", i)}}
		n.register(key, &api.Write{Action: &api.Write_Register{Register: register}})
	}
	n.register(registrar, &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: registrar}}})
	beacontest.Enrol(g, 1)
	n.checker, n.scope = must(authority.New(g)), intake.FirstEra(g.ID())
	return n
}

func (n *network) register(signer []byte, write *api.Write) {
	write.ExpiresMs = bigBang.Add(time.Minute).UnixMilli()
	command := &rulespb.Command_Write{Write: &rulespb.Write{Id: hashOf("register", signer), Signer: signer, Write: write}}
	n.registrations = append(n.registrations, &rulespb.Command{Kind: command})
}

// A vote is a ballot with no proof: its kind says what a check of one would find.
// Its ciphertext has no noise and no mask, so shares of zero decrypt any sum of them.
type vote struct {
	poll       *poll
	who        awaited.Voter
	row        *api.Row
	kind       plan.Kind
	ciphertext *bfv.Ciphertext
}

func (p *poll) newVote(c judge.Cast) *vote {
	who := awaited.Voter{Poll: p.job, Serial: uint32(c.Serial), Turn: c.Turn, Generation: c.Generation, Weight: p.Weight(c.Serial)}
	elements := make([]field.Element, profile.Degree()+options)
	elements[0] = field.Element(len(p.votes) + 1) // so that no two are alike
	elements[profile.Degree()+c.Answer[0]] = who.Weight * (field.Q / (p.params.MaxWeight + 1))
	v := &vote{
		poll: p, who: who, kind: c.Kind, ciphertext: must(bfv.ParseCiphertext(profile, p.params.Slots, field.AppendPacked(nil, elements))),
		row: &api.Row{Job: p.job, Serial: who.Serial, Turn: who.Turn, Generation: who.Generation, Weight: who.Weight, Digest: hashOf("ballot", p.Index, len(p.votes))},
	}
	p.votes[string(v.row.Digest)] = v
	return v
}

var (
	keyPart   = field.AppendPacked(nil, make([]field.Element, profile.Degree()))
	zeroShare = field.AppendPacked(nil, make([]field.Element, options))
)
