package compare

import (
	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/multiparty"
	"github.com/tuneinsight/lattigo/v6/ring"
	"github.com/tuneinsight/lattigo/v6/schemes/bgv"
	"github.com/tuneinsight/lattigo/v6/utils/sampling"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// smudging has about the deviation of one Quorumglass dealer's, β/√48.
var smudging = ring.DiscreteGaussian{Sigma: 5e8, Bound: 3e9}

// lattigo is Lattigo's own threshold protocol, on Quorumglass's ring. It proves nothing.
type lattigo struct {
	params    bgv.Parameters
	encoder   *bgv.Encoder
	encryptor *rlwe.Encryptor
	points    []multiparty.ShamirPublicPoint
	shares    []multiparty.ShamirSecretShare
	total     *rlwe.Ciphertext
}

func newLattigo() system {
	// 65537 is the least prime above the number of voters that has a slot for every coefficient.
	params := must(bgv.NewParametersFromLiteral(bgv.ParametersLiteral{LogN: 11, Q: []uint64{field.Q}, PlaintextModulus: 65537}))
	l := &lattigo{params: params, encoder: bgv.NewEncoder(params)}
	for point := range multiparty.ShamirPublicPoint(members) {
		l.points = append(l.points, point+1)
	}
	return l
}

// makeKey needs all ten members, and hands Shamir shares over in the clear.
func (l *lattigo) makeKey() {
	protocol, thresholdizer := multiparty.NewPublicKeyGenProtocol(l.params), multiparty.NewThresholdizer(l.params)
	common := protocol.SampleCRP(must(sampling.NewKeyedPRNG(network[:])))
	keySum, keyPart, share := protocol.AllocateShare(), protocol.AllocateShare(), thresholdizer.AllocateThresholdSecretShare()
	l.shares = nil
	for range members {
		l.shares = append(l.shares, thresholdizer.AllocateThresholdSecretShare())
	}
	generator := rlwe.NewKeyGenerator(l.params)
	for range members {
		secret := generator.GenSecretKeyNew()
		protocol.GenShare(secret, common, &keyPart)
		protocol.AggregateShares(keySum, keyPart, &keySum)

		polynomial := must(thresholdizer.GenShamirPolynomial(threshold, secret))
		for i, point := range l.points {
			thresholdizer.GenShamirSecretShare(point, polynomial, &share)
			check(thresholdizer.AggregateShares(l.shares[i], share, &l.shares[i]))
		}
	}
	key := rlwe.NewPublicKey(l.params)
	protocol.GenPublicKey(keySum, common, key)
	l.encryptor = rlwe.NewEncryptor(l.params, key)
}

func (l *lattigo) makeBallot(_, choice int) []byte {
	vote := make([]uint64, options)
	vote[choice] = 1
	plaintext := bgv.NewPlaintext(l.params, 0)
	check(l.encoder.Encode(vote, plaintext))
	return must(must(l.encryptor.EncryptNew(plaintext)).MarshalBinary())
}

func (l *lattigo) add(ballots [][]byte) {
	evaluator := bgv.NewEvaluator(l.params, nil)
	l.total = bgv.NewCiphertext(l.params, 1, 0)
	for _, data := range ballots {
		ciphertext := new(rlwe.Ciphertext)
		check(ciphertext.UnmarshalBinary(data))
		check(evaluator.Add(l.total, ciphertext, l.total))
	}
}

// decrypt switches the sum to the zero key. Each member must know who the other five are before it starts.
func (l *lattigo) decrypt() []uint64 {
	protocol := must(multiparty.NewKeySwitchProtocol(l.params, smudging))
	zero, additive := rlwe.NewSecretKey(l.params), rlwe.NewSecretKey(l.params)
	sum, share := protocol.AllocateShare(0), protocol.AllocateShare(0)
	for i := members - threshold; i < members; i++ {
		combiner := multiparty.NewCombiner(l.params, l.points[i], l.points, threshold)
		check(combiner.GenAdditiveShare(l.points[members-threshold:], l.points[i], l.shares[i], additive))
		protocol.GenShare(additive, zero, l.total, &share)
		check(protocol.AggregateShares(sum, share, &sum))
	}
	open := bgv.NewCiphertext(l.params, 1, 0)
	protocol.KeySwitch(l.total, sum, open)
	counts := make([]uint64, options)
	check(l.encoder.Decode(rlwe.NewDecryptor(l.params, zero).DecryptNew(open), counts))
	return counts
}
