package rules

import (
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A serialSet has one bit for each credential of a job.
type serialSet []byte

func newSerialSet(voters uint32) serialSet { return make(serialSet, (voters+7)/8) }

// has takes a nil set to be empty.
func (s serialSet) has(serial uint32) bool { return s != nil && s[serial/8]>>(serial%8)&1 == 1 }
func (s serialSet) add(serial uint32)      { s[serial/8] |= 1 << (serial % 8) }

func (s serialSet) count() (n uint32) {
	for _, b := range s {
		n += uint32(bits.OnesCount8(b))
	}
	return n
}

// A sorting divides a batch's entries into those that will be counted and those
// whose serials have voted or are revoked.
type sorting struct{ fresh, skipped []ballot.Entry }

// planBatch lets a clash cost only the clashing ballot: the batch is taken, less
// that ballot's ciphertext. The rules work out the clashes themselves, and believe
// nothing of an attachment but its digest.
func (s *State) planBatch(command *rulespb.Batch, now int64) (plan, error) {
	j, err := s.find(command.GetJob())
	if err != nil {
		return plan{}, err
	}
	if err := checkStage(j.record, api.Stage_STAGE_VOTING, "ballots"); err != nil {
		return plan{}, err
	}
	if opens := j.record.Spec().OpensMs; now < opens {
		return refuse(api.Reason_REASON_TOO_EARLY, "job %d opens at %s", command.Job, clock(opens))
	}
	batch, err := records.Batch(j.record, command.Certificate)
	if err != nil {
		return plan{}, err
	}
	if err := checkSigners(j.params, command.Certificate); err != nil {
		return plan{}, err
	}
	sorted, err := j.sort(batch.Entries)
	if err != nil {
		return plan{}, err
	}
	clashing, err := sorted.match(command)
	if err != nil {
		return plan{}, err
	}
	p := done(command.Job)
	p.commit = func() error {
		if err := j.addSum(command.Sum, clashing); err != nil {
			return records.Refusal(err)
		}
		s.acknowledge(j, command.Certificate, sorted.skipped)
		return nil
	}
	return p, nil
}

// checkSigners counts the signers again, since the fee is split by them.
func checkSigners(params *bfv.Params, certificate *api.Certificate) error {
	var signed [bfv.MaxMembers + 1]bool
	for _, signature := range certificate.Signatures {
		member := signature.GetMember()
		if member < 1 || member > uint32(params.Members) || signed[member] {
			return api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "member %d does not exist, or has signed twice", member)
		}
		signed[member] = true
	}
	if n := len(certificate.Signatures); n < params.Threshold {
		return api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "%d members have signed, and it takes %d", n, params.Threshold)
	}
	return nil
}

// sort refuses a batch with ballots that the job has no place or no room for, and names them.
func (j *openJob) sort(entries []ballot.Entry) (sorting, error) {
	spec := j.record.Spec()
	var sorted sorting
	var unknown, heavy []ballot.Entry
	room := spec.MaxWeight - j.record.Turnout.GetWeight()
	for _, entry := range entries {
		switch {
		case entry.Serial >= spec.MaxVoters || entry.Group >= uint32(max(1, len(spec.Groups))):
			unknown = append(unknown, entry)
		case j.serials.has(entry.Serial) || j.revoked.has(entry.Serial):
			sorted.skipped = append(sorted.skipped, entry)
		case entry.Weight > room:
			heavy = append(heavy, entry)
		default:
			room -= entry.Weight
			sorted.fresh = append(sorted.fresh, entry)
		}
	}
	switch id := j.record.Id; {
	case unknown != nil:
		return sorting{}, refuseEntries(unknown, api.Reason_REASON_INELIGIBLE, "job %d has no such serial or group", id)
	case heavy != nil:
		return sorting{}, refuseEntries(heavy, api.Reason_REASON_OVER_WEIGHT, "job %d would pass its total weight of %d", id, spec.MaxWeight)
	}
	return sorted, nil
}

// match returns the attached ciphertext of each skipped entry.
func (sorted sorting) match(command *rulespb.Batch) ([][]byte, error) {
	// A batch must add a ballot, or a certificate could be logged again and again. And
	// it must add as many as it skips or attaches, which bounds what clashes cost the ledger.
	if len(sorted.fresh) < max(1, len(sorted.skipped), len(command.Clashing)) {
		return nil, refuseEntries(sorted.skipped, api.Reason_REASON_ALREADY_VOTED, "too few of these ballots are new to job %d", command.Job)
	}
	attached := make(map[bfv.Digest][]byte)
	for _, data := range command.Clashing {
		if len(data) != len(command.Sum) {
			return nil, api.Refuse(api.Reason_REASON_MALFORMED, "an attachment is not a ciphertext of job %d", command.Job)
		}
		attached[bfv.CiphertextDigest(data)] = data
	}
	var clashing [][]byte
	for _, entry := range sorted.skipped {
		data, ok := attached[entry.CiphertextDigest]
		if !ok {
			return nil, refuseEntries(sorted.skipped, api.Reason_REASON_ALREADY_VOTED,
				"these serials of job %d have voted or are revoked, so their ciphertexts must be attached", command.Job)
		}
		clashing = append(clashing, data)
	}
	return clashing, nil
}

func refuseEntries(entries []ballot.Entry, reason api.Reason, format string, args ...any) error {
	refusal := api.Refuse(reason, format, args...)
	refusal.Serials = serialsOf(entries)
	return refusal
}

func serialsOf(entries []ballot.Entry) (serials []uint32) {
	for _, entry := range entries {
		serials = append(serials, entry.Serial)
	}
	return serials
}

// addSum adds a batch's sum, less the clashing ciphertexts, to the job's. If it fails, it has changed nothing.
func (j *openJob) addSum(encoded []byte, clashing [][]byte) error {
	sum, err := bfv.ParseCiphertext(j.params.Profile, j.params.Slots, encoded)
	if err != nil {
		return err
	}
	for _, data := range clashing {
		ciphertext, err := bfv.ParseCiphertext(j.params.Profile, j.params.Slots, data)
		if err != nil {
			return err
		}
		sum.Sub(ciphertext)
	}
	if j.sum == nil {
		j.sum = sum
	} else {
		j.sum.Add(sum)
	}
	return nil
}

// acknowledge counts the fresh entries of a batch whose sum has been added.
func (s *State) acknowledge(j *openJob, certificate *api.Certificate, skipped []ballot.Entry) {
	record := s.edit(j)
	s.changed.markJob(j, parts{ballots: true})
	turnout := proto.CloneOf(record.Turnout)
	logged := &api.Batch{TimeMs: s.step.now, Number: turnout.Batches, Certificate: certificate, Skipped: serialsOf(skipped)}
	for _, entry := range records.Counted(logged) {
		j.serials.add(entry.Serial)
		records.Count(turnout, record.Spec(), entry, s.step.now)
	}
	turnout.Batches++
	logged.TotalWeight = turnout.Weight
	record.Turnout = turnout
	record.BatchesSigned = slices.Clone(record.BatchesSigned)
	for _, signature := range certificate.Signatures {
		record.BatchesSigned[signature.Member-1]++
	}
	s.log(&api.Event{Job: record.Id, Kind: &api.Event_Batch{Batch: logged}})
}
