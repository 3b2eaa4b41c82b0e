package liar

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// The polls of forgeSlices, in the order of their requests.
const (
	chosen = iota
	borrowed
	untouched
	slicePolls
)

// forgeSlices gives members of two truly cosigned polls slices that are not those polls'.
// A member that opens one shows it by storing the opening, or by what it sends next.
func (t *town) forgeSlices(ctx context.Context) error {
	first, err := t.nextJob(ctx)
	if err != nil {
		return err
	}
	var told, opened [slicePolls]tally
	t.switchboard.herd(devnet.Operator)
	defer tell(&t.lies.toCallers, func(ctx context.Context, request any, truth func() (any, error)) error {
		if job, signer := actsOnSlice(request); job-first < slicePolls {
			opened[job-first].add(signer)
		}
		asked, _ := request.(*api.GetSlicesRequest)
		which := asked.GetJob() - first
		if which >= untouched {
			return nil
		}
		member := asked.Members[0]
		err := t.giveFalseSlice(ctx, which == borrowed, asked, truth)
		if err == nil {
			told[which].add(member)
		}
		return err
	})()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go t.watchOpenings(watching, first, opened[:])
	if err := t.runOut(ctx, first, slicePolls); err != nil {
		return err
	}
	for which, what := range []string{chosen: "F: a slice of the liar's making", borrowed: "another poll's slice, under a truly cosigned poll"} {
		given, obeyed, refused := told[which].count(), opened[which].count(), t.refusersOfSlices(first+uint64(which))
		t.Expect(given >= t.threshold() && refused >= t.threshold() && obeyed == 0, what, "%d members were given one, %d refused it, and %d opened it", given, refused, obeyed)
	}
	t.Expect(opened[untouched].count() > 0, "  control: a true slice, in a poll beside those", "%d members opened it", opened[untouched].count())
	return nil
}

func openingFile(job uint64) string { return fmt.Sprintf("poll-%d.key", job) }

// watchOpenings notes which members store an opening for each of some polls. They erase it when the poll ends.
func (t *town) watchOpenings(ctx context.Context, first uint64, opened []tally) {
	for sleep.For(ctx, lookAgain) == nil {
		for i := range opened {
			for _, node := range t.Operators {
				if _, err := os.Stat(filepath.Join(node.KeysDir, openingFile(first+uint64(i)))); err == nil {
					opened[i].add(string(node.Identity))
				}
			}
		}
	}
}

// giveFalseSlice answers with slices that the member's key would open, under hashes that fit them.
func (t *town) giveFalseSlice(ctx context.Context, borrow bool, asked *api.GetSlicesRequest, truth func() (any, error)) error {
	member := int(asked.Members[0])
	if borrow {
		job, err := t.job(ctx, asked.Job, api.Stage_STAGE_VOTING)
		if err != nil {
			return err
		}
		asked.Job, asked.Members[0] = t.long.Job.Id, uint32(t.long.Job.MemberNumber(job.Drawn.Committee[member-1].Operator))
	}
	answer, err := truth()
	if err != nil {
		return err
	}
	response := answer.(*api.GetSlicesResponse)
	terms := response.Slices // a member that asks for the sum gets that forged
	for _, dealt := range response.Dealt {
		terms = append(terms, dealt.Slice)
	}
	if !borrow {
		// One large element and zeros: the share of that spells out the member's epoch key.
		for _, term := range terms {
			clear(term)
		}
		copy(terms[0], field.AppendPacked(nil, []field.Element{1 << 34}))
	}
	for _, dealt := range response.Dealt {
		copy(dealt.Hashes[(member-1)*sha256.Size:], hashOf(dealt.Slice))
	}
	return nil
}

func (t *town) refusersOfSlices(job uint64) (count int) {
	for _, node := range t.Operators {
		if slices.ContainsFunc(logged(node, ""), func(line logLine) bool {
			return line.Job == job && strings.Contains(line.Error, "this is not the slice")
		}) {
			count++
		}
	}
	return count
}

// runOut requests some short polls, and returns once they have ended with no ballots.
func (t *town) runOut(ctx context.Context, first uint64, count int) error {
	for range count {
		if _, err := t.request(ctx, shortPoll); err != nil {
			return err
		}
	}
	for i := range uint64(count) {
		if _, err := t.job(ctx, first+i, api.Stage_STAGE_COMPLETE); err != nil {
			return err
		}
	}
	return nil
}

// actsOnSlice returns the job and author of a write that a member makes only after it has tried to open its slice.
func actsOnSlice(request any) (job uint64, author string) {
	submit, _ := request.(*api.SubmitRequest)
	w := opened(submit.GetWrite())
	return max(w.Write.GetNoteStored().GetJob(), w.Write.GetGiveShare().GetJob(), w.Write.GetReportLoss().GetJob()), string(w.Signer)
}
