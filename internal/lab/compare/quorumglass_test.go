package compare

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

const roll = 1

var network = [32]byte{1}

type quorumglass struct {
	poll     ballot.Poll
	secrets  []*bfv.OperatorSecret
	keys     []*bfv.OperatorKey
	dealings [][]byte
	slices   [][]byte
	passes   map[int]ballot.Pass
	signer   ed25519.PrivateKey // the registrar's
	total    *bfv.Total
	shares   map[int]bfv.Share
}

func (q *quorumglass) makeKey() {
	*q = quorumglass{passes: map[int]ballot.Pass{}, shares: map[int]bfv.Share{}}
	var seats []bfv.Member
	for range members {
		identity, _, err := ed25519.GenerateKey(nil)
		check(err)
		secret := must(bfv.GenerateOperatorSecret(bfv.Standard, network))
		key := secret.PublicFor(bfv.V3)
		q.secrets, q.keys = append(q.secrets, secret), append(q.keys, key)
		seats = append(seats, bfv.Member{Identity: identity, KeyDigest: key.Digest()})
	}
	params := must(bfv.NewParams(bfv.Spec{
		Version: bfv.V3, Roll: roll,
		Profile: bfv.Standard, Members: members, Threshold: threshold, MaxBallots: maxVoters, MaxWeight: maxVoters,
		Questions: []question.Question{{Options: options, Min: 1, Max: 1}},
	}))
	registrar, signer, err := ed25519.GenerateKey(nil)
	check(err)
	q.signer = signer
	q.poll = ballot.Poll{Job: must(bfv.NewJob(network, [32]byte{2}, params, seats)), Registrar: registrar}
	for dealer := 1; dealer <= threshold; dealer++ {
		q.dealings = append(q.dealings, must(q.poll.Job.Deal(dealer, q.keys)))
	}
	q.sumDealings()
}

func (q *quorumglass) sumDealings() {
	params := q.poll.Job.Params()
	var parts [][]byte
	for i, dealing := range q.dealings {
		check(q.poll.Job.VerifyDealing(i+1, q.keys, dealing))
		parts = append(parts, must(params.SplitDealing(dealing)).KeyPart)
	}
	q.poll.Key, q.slices = must(bfv.SumKey(bfv.Standard, parts...)), must(params.SumSlices(q.dealings))
}

func (q *quorumglass) makeBallot(voter, choice int) []byte {
	if _, issued := q.passes[voter]; !issued {
		q.passes[voter] = ballot.IssuePass(q.signer, network, ballot.Terms{Roll: roll, Serial: uint32(voter), Weight: 1})
	}
	data, _, err := q.poll.Make(q.passes[voter], []question.Answer{{choice}})
	return must(data, err)
}

func (q *quorumglass) verifyBallot(data []byte) { must(q.poll.Verify(data)) }

func (q *quorumglass) add(ballots [][]byte) {
	sum := must(bfv.NewCiphertext(bfv.Standard, q.poll.Job.Params().Slots))
	for _, data := range ballots {
		_, ciphertext, _, err := ballot.Pieces(data)
		sum.Add(must(bfv.ParseCiphertext(bfv.Standard, q.poll.Job.Params().Slots, must(ciphertext, err))))
	}
	q.total = q.totalOf(sum)
}

func (q *quorumglass) totalOf(sum *bfv.Ciphertext) *bfv.Total {
	params := q.poll.Job.Params()
	return must(params.NewTotal(bfv.Digest{3}, []bfv.Sum{{SlotRange: bfv.SlotRange{To: params.Slots}, Ciphertext: sum}}))
}

func (q *quorumglass) decrypt() []uint64 {
	for member := members - threshold + 1; member <= members; member++ {
		prover := must(q.poll.Job.PrepareShare(q.poll.Key.Digest(), member, q.secrets[member-1], q.slices[member-1]))
		q.shares[member] = must(prover.Answer(q.total))
	}
	return q.tally(q.total)
}

func (q *quorumglass) tally(total *bfv.Total) []uint64 {
	var values []bfv.MemberValue
	for member, share := range q.shares {
		verifier := must(q.poll.Job.NewShareVerifier(q.poll.Key.Digest(), member, q.keys[member-1], q.slices[member-1]))
		check(verifier.VerifyAnswer(total, share))
		values = append(values, bfv.MemberValue{Member: member, Value: share.Value})
	}
	return must(q.poll.Job.Params().Tally(total.C0(), nil, values))
}

// audit redoes every proof, signature and sum of the poll. It leaves out the
// ledger's log, the draw and the fee, which the other systems do not have.
func (q *quorumglass) audit(ballots [][]byte) []uint64 {
	q.sumDealings()
	total, voted := must(bfv.NewCiphertext(bfv.Standard, q.poll.Job.Params().Slots)), map[uint32]bool{}
	for _, data := range ballots {
		b := must(q.poll.Verify(data))
		if voted[b.Serial] {
			panic("a voter voted twice")
		}
		voted[b.Serial] = true
		total.Add(b.Ciphertext)
	}
	return q.tally(q.totalOf(total))
}
