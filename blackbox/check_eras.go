//go:build linux

package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// Eras and the loss, hashed and verified here as docs/formats-3.md says: P47 and P48.

// What users try about a loss.
const (
	lostPayment     = "a payment before the loss"
	lostReplacement = "a change of a roll before the loss"
	refusedPayment  = "a payment that the lost log refused"
	unsignedCharter = "applying a charter that nobody signed"
	unacceptedLoss  = "applying a loss without --accept-loss"
	closedRoll      = "a change of a roll from before the loss"
	laterRequest    = "a request that was signed before the loss"
	lostBallot      = "casting a ballot of the lost log again"
	lostPass        = "voting again with a lost poll's pass"
	lostReceipt     = "checking a lost receipt"
	lostAudit       = "auditing a lost poll"
	keptReceipt     = "checking a receipt that the copy has"
	keptResult      = "reading a result that the copy has"
	keptAudit       = "auditing a poll that the copy has complete"
	failedResult    = "reading the result of a poll that the loss failed"
	failedAudit     = "auditing a poll that the loss failed"
)

// rightAnswers says whether each must work, and what the user must be told.
var rightAnswers = map[string]struct {
	works bool
	says  string
}{
	lostPayment: {true, ""}, lostReplacement: {true, ""}, laterRequest: {true, ""},
	keptReceipt: {true, ""}, keptResult: {true, ""}, keptAudit: {true, ""},
	refusedPayment:  {false, "InsufficientFunds|Expired"},
	unsignedCharter: {false, "error: .*sign"},
	unacceptedLoss:  {false, "--accept-loss"},
	closedRoll:      {false, "TooLate|NotFound|NotAllowed|Gone"},
	lostBallot:      {false, "TooLate|NotCounted"},
	lostPass:        {false, "(?i)reset"},
	lostReceipt:     {false, "(?i)reset"},
	lostAudit:       {false, "(?i)reset"},
	failedResult:    {false, "(?i)reset"},
	failedAudit:     {true, "(?i)reset"},
}

func eraID(era *api.Era) []byte {
	return hash(must(proto.MarshalOptions{Deterministic: true}.Marshal(era.Charter)))
}

func (c *checker) signedByKeepers(era *api.Era, before *Roster) {
	signers := map[string]bool{}
	for _, s := range era.Signatures {
		keeper := hex.EncodeToString(s.Keeper)
		if slices.Contains(before.Keepers, keeper) && ed25519.Verify(s.Keeper, append([]byte("quorumglass/v3/charter\n"), eraID(era)...), s.Signature) {
			signers[keeper] = true
		}
	}
	if len(signers) < before.Signers {
		c.fail("P47: only %d keepers signed the charter", len(signers))
	}
}

// eraOf checks that a checkpoint names the era in force at its last leaf, and returns that era's roster. Both sides of a handover sign for its own leaf.
func (c *checker) eraOf(checkpoint string) *Roster {
	line, size := strings.Split(checkpoint, "\n")[3], int(sizeOf(checkpoint))
	t, want := c.termOf(size-1), "roster "
	if next := c.termOf(size); line == "era "+hex.EncodeToString(next.id) {
		t = next
	}
	if !bytes.Equal(t.id, c.Network) && size > c.eraLeaf {
		want = "era " + hex.EncodeToString(t.id)
	}
	if !strings.HasPrefix(line, want) {
		c.fail("P47: a checkpoint names the era %q, and not %q", line, want)
	}
	return t.Roster
}

// loss returns the last number that a poll had taken when it was over.
func (c *checker) loss(due map[string]int64) (jobs int64) {
	if (c.era != nil) != (c.Loss != nil) {
		c.fail("P47: the keepers made a reset with loss: %v, and the log has a new era: %v", c.Loss != nil, c.era != nil)
	}
	if c.era == nil || c.Loss == nil {
		return 0
	}
	c.charter()
	c.errandsFee(&Errand{Title: "the poll before the loss", Job: c.Loss.Ended}, due)
	for _, job := range c.Loss.Open {
		c.failedByLoss(job)
	}
	if c.Loss.Heir <= c.era.Charter.TimeMs {
		c.fail("P48: the first poll after the loss has the number %d, and a lost one had %d", c.Loss.Heir, c.Loss.Lost)
	}
	tried := map[string]bool{}
	for _, t := range c.Loss.Tries {
		tried[t.What] = true
		if right := rightAnswers[t.What]; t.Worked != right.works || !regexp.MustCompile(right.says).MatchString(t.Says) {
			c.fail("P48: %s worked: %v, and was answered: %.600s", t.What, t.Worked, t.Says)
		}
	}
	if len(tried) != len(rightAnswers) {
		c.fail("run: only %d of %d things were tried about the loss", len(tried), len(rightAnswers))
	}
	return c.era.Charter.TimeMs + 1
}

// charter checks that Q keepers signed for this very log, and that the run did lose some of the old one.
func (c *checker) charter() {
	charter := c.era.Charter
	c.signedByKeepers(c.era, &c.Roster)
	if !bytes.Equal(charter.Network, c.Network) || !bytes.Equal(c.era.Follows, c.Network) || charter.Cause != api.Charter_CAUSE_LOSS ||
		int(charter.LogSize) != c.eraLeaf || !bytes.Equal(charter.LogRoot, c.root(0, c.eraLeaf)) || charter.TimeMs+slack < c.Loss.Stopped {
		c.fail("P47: the charter at leaf %d is not that of a loss from this log", c.eraLeaf)
	}
	if sizeOf(c.Loss.LostHead) <= int64(c.eraLeaf) {
		c.fail("run: the reset lost nothing")
	}
}

// failedByLoss checks that a poll ends once, after the charter, and blames nobody. Its refund shows in its organiser's balance.
func (c *checker) failedByLoss(job int64) {
	var ends []int
	for i, e := range c.events {
		if int64(e.Job) == job && e.GetFinal() != nil {
			ends = append(ends, i)
		}
	}
	if len(ends) != 1 {
		c.fail("P48: job %d was open at the loss, and has %d ends", job, len(ends))
	} else if final := c.events[ends[0]].GetFinal(); ends[0] < c.eraLeaf || final.Failure != api.Failure_FAILURE_LEDGER_RESET || len(final.Absent)+len(final.Counts) > 0 {
		c.fail("P48: job %d was open at the loss, and ended at leaf %d as %v", job, ends[0], final)
	}
	if !slices.Contains(c.Loss.Watched, job) {
		c.fail("P28: a watch that resumed across the loss never gave job %d's end", job)
	}
}
