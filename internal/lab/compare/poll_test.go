package compare

import (
	"flag"
	"slices"
	"testing"
)

// The poll: one choice among four, 6 of 10, sized for 50,000 voters. belenios.sh plays the same.
const (
	members   = 10
	threshold = 6
	maxVoters = 50000
)

// options changes only while BenchmarkOptions runs.
var options = 4

var ballotCount = flag.Int("ballots", 20, "how many voters vote")

// A system plays every role of the poll, one after another on one core.
type system interface {
	makeKey()
	makeBallot(voter, choice int) []byte
	// add adds the ballots up, unchecked.
	add(ballots [][]byte)
	// decrypt has the last six members decrypt the sum.
	decrypt() []uint64
}

// A verifiableSystem can also be checked by an outsider. It panics if a check fails.
type verifiableSystem interface {
	system
	verifyBallot(ballot []byte)
	audit(ballots [][]byte) []uint64
}

var systems = []struct {
	name string
	new  func() system
}{
	{"quorumglass", func() system { return new(quorumglass) }},
	{"lattigo", newLattigo},
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// play runs the whole poll and checks its result.
func play(t testing.TB, s system) (ballots [][]byte) {
	s.makeKey()
	want := make([]uint64, options)
	for voter := range *ballotCount {
		choice := voter * voter % 7 % options
		ballots = append(ballots, s.makeBallot(voter, choice))
		want[choice]++
	}
	s.add(ballots)
	if got := s.decrypt(); !slices.Equal(got, want) {
		t.Fatalf("counted %v, want %v", got, want)
	}
	if v, ok := s.(verifiableSystem); ok && !slices.Equal(v.audit(ballots), want) {
		t.Fatal("the audit counted otherwise")
	}
	return ballots
}

func TestSystemsCountThePoll(t *testing.T) {
	for _, s := range systems {
		t.Run(s.name, func(t *testing.T) { play(t, s.new()) })
	}
}

func BenchmarkPoll(b *testing.B) {
	for _, entry := range systems {
		s, spare := entry.new(), entry.new()
		ballots := play(b, s)
		run := func(step string, do func()) {
			b.Run(entry.name+"/"+step, func(b *testing.B) {
				for b.Loop() {
					do()
				}
				b.ReportMetric(float64(len(ballots[0])), "ballot-bytes")
			})
		}
		run("key", spare.makeKey)
		run("make", func() { s.makeBallot(0, 1) })
		run("decrypt", func() { s.decrypt() })
		if v, ok := s.(verifiableSystem); ok {
			run("verify", func() { v.verifyBallot(ballots[0]) })
			run("audit", func() { v.audit(ballots) })
		}
	}
}
