package ballot

import (
	"slices"
	"testing"
)

func (e *election) testBatch() Batch {
	batch, _, err := e.NewBatch([]*Ballot{e.verified(3, 1, testAnswers), e.verified(1, 4, testAnswers)})
	return must(batch, err)
}

func (e *election) sign(batch Batch, members ...int) (signatures []Signature) {
	for _, member := range members {
		signatures = append(signatures, Signature{member, SignBatch(e.identities[member-1], batch.ID())})
	}
	return signatures
}

func TestCertificates(t *testing.T) {
	e := toyElection()
	batch := e.testBatch()
	two, third := e.sign(batch, 1, 2), e.sign(batch, 3)[0]
	with := func(s Signature) []Signature { return append(slices.Clone(two), s) }
	for name, test := range map[string]struct {
		signatures []Signature
		want       error
	}{
		"a threshold":            {e.sign(batch, 5, 1, 3), nil},
		"everyone":               {e.sign(batch, 1, 2, 3, 4, 5), nil},
		"nobody":                 {nil, ErrBadCertificate},
		"one short":              {two, ErrBadCertificate},
		"a member twice":         {with(two[0]), ErrBadCertificate},
		"under another's number": {with(Signature{4, third.Bytes}), ErrBadCertificate},
		"member 0":               {with(Signature{0, third.Bytes}), ErrBadCertificate},
		"member n + 1":           {with(Signature{6, third.Bytes}), ErrBadCertificate},
		"an outsider":            {with(Signature{3, SignBatch(signingKey("outsider"), batch.ID())}), ErrBadCertificate},
		"a short signature":      {with(Signature{3, third.Bytes[1:]}), ErrBadCertificate},
		"another batch's":        {with(e.sign(e.testBatch(), 3)[0]), ErrBadCertificate},
	} {
		wantError(t, name, batch.VerifyCertificate(e.Job.Members(), 3, test.signatures), test.want)
	}
}

func TestCertificateCoversTheWholeBatch(t *testing.T) {
	e := toyElection()
	batch := e.testBatch()
	signatures := e.sign(batch, 1, 2, 3)
	for name, change := range map[string]func(*Batch){
		"job":     func(b *Batch) { b.JobDigest[0]++ },
		"key":     func(b *Batch) { b.KeyDigest[0]++ },
		"sum":     func(b *Batch) { b.SumDigest[0]++ },
		"serial":  func(b *Batch) { b.Entries[1].Serial++ },
		"weight":  func(b *Batch) { b.Entries[1].Weight++ },
		"ballot":  func(b *Batch) { b.Entries[1].Digest[31]++ },
		"order":   func(b *Batch) { slices.Reverse(b.Entries) },
		"entries": func(b *Batch) { b.Entries = b.Entries[:1] },
	} {
		changed := batch
		changed.Entries = slices.Clone(batch.Entries)
		change(&changed)
		wantError(t, name, changed.VerifyCertificate(e.Job.Members(), 3, signatures), ErrBadCertificate)
	}
}

func TestInvalidBatches(t *testing.T) {
	e := toyElection()
	one := e.verified(0, 1, testAnswers)
	var many []*Ballot
	for serial := range uint32(MaxBatch + 1) {
		many = append(many, &Ballot{Entry: Entry{Serial: serial, Weight: 1}, Ciphertext: one.Ciphertext})
	}
	for name, test := range map[string]struct {
		ballots []*Ballot
		want    error
	}{
		"full":           {many[:MaxBatch], nil},
		"empty":          {nil, ErrInvalidBatch},
		"one too many":   {many, ErrInvalidBatch},
		"a serial twice": {[]*Ballot{one, many[1], many[0]}, ErrInvalidBatch},
		"no weight":      {[]*Ballot{{Entry: Entry{}, Ciphertext: one.Ciphertext}}, ErrInvalidBatch},
	} {
		_, _, err := e.NewBatch(test.ballots)
		wantError(t, name, err, test.want)
	}

	repeated := Batch{Entries: []Entry{one.Entry, one.Entry}}
	err := repeated.VerifyCertificate(e.Job.Members(), 3, e.sign(repeated, 1, 2, 3))
	wantError(t, "a serial twice, though signed", err, ErrInvalidBatch)
}
