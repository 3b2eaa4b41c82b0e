// Package audit checks a finished poll, trusting only the network's genesis file.
//
// [Live] audits through gateways. [Export] saves all that an audit needs in one
// zip archive, which [Archive] audits offline, for as long as someone keeps it.
//
// No audit can see a ballot that was never acknowledged, or a pass that
// was issued wrongly. Each voter can look for their own with [Options.Receipt].
package audit

import (
	"archive/zip"
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A Network is what Connect returns, in package [github.com/quorumglass/quorumglass/client].
type Network interface{ client.Holder }

// A Genesis is the file that founds a network. It is all that an audit trusts.
type Genesis = client.Genesis

// LoadGenesis reads a genesis file, for [Archive].
func LoadGenesis(path string) (*Genesis, error) { return client.LoadGenesis(path) }

// Depth is how much an audit takes on trust.
type Depth int

const (
	// Full verifies every dealing, pass and ballot, and redoes both sums.
	// It holds even if the whole committee, the boxes and the ledger were corrupt.
	Full Depth = iota
	// Quick takes the sums of dealings and ballots on trust, and checks all else.
	// It never establishes a result. Its cost does not grow with the ballots.
	Quick
)

// Options are the settings of an audit. The zero value asks for a full one.
type Options struct {
	Depth Depth
	// Receipt, if set, adds to a full audit the check that its ballot was counted.
	// [api.FromJSON] reads one from its file.
	Receipt *api.Receipt
	// Paper, if set, adds to a full audit the check of a return of paper ballots. [api.FromJSON] reads that too.
	Paper *api.Paper
	// Organiser, if set, is the key that requested a locked poll. It opens a result that has not been released.
	Organiser ed25519.PrivateKey
	// Progress, if set, is told how many of the poll's ballots are done. Calls
	// never overlap.
	Progress func(done, total int)
	// Timeout is how long any one part of the poll may fail to come. One that is
	// coming, however slow the link, is waited for. The default is 45 seconds.
	// If no gateway answers anything meanwhile, no further part is waited for.
	// Nor are further ballots, or further proofs, if nothing comes of several.
	// A batch has 2 seconds more for each ballot, in which a gateway gathers it.
	Timeout time.Duration
	// MemberWait is how long to wait, for all batches together, when too many of
	// the members or boxes that keep the ballots, dealings and proofs are down. The default is Timeout.
	MemberWait time.Duration
}

// Live audits a poll that is complete or has failed. An error means that the
// audit could not be made; what it finds wrong is in the report. It begins
// again if the network enters another era meanwhile.
func Live(ctx context.Context, network Network, id uint64, options Options) (report *Report, err error) {
	c := client.Of(network)
	err = client.InOneEra(ctx, c, func() (err error) {
		report, err = auditLive(ctx, c, id, options)
		return err
	})
	return report, err
}

func auditLive(ctx context.Context, c *client.Client, id uint64, options Options) (*Report, error) {
	source, err := openLive(ctx, c, id, options)
	if err != nil {
		return nil, err
	}
	if options.Organiser != nil && source.job.Spec().Locked() {
		source.depth = Full // a lock is opened from the dealings
	}
	report, err := examine(ctx, c.Genesis(), source, options)
	if err == nil && options.Depth == Quick && (report.Verdict == Faulty || source.lacksSlices) {
		// The log does not name the slices, so gateways may have made them up.
		// Blame nobody, and miss nothing, until they have been summed again from the dealings.
		source.depth = Full
		report, err = examine(ctx, c.Genesis(), source, options)
	}
	if err := source.checkOneEra(); err != nil {
		return nil, err
	}
	if err != nil && (report == nil || !(source.isForked(ctx, options.Receipt) || source.reportRival(ctx, report, options.Receipt))) {
		return nil, err
	}
	source.reportFork(ctx, report, options.Receipt)
	return report, nil
}

// Archive audits an exported poll: a [*zip.Reader], or the folder into which the
// archive was unpacked. The genesis must be the auditor's own, since an archive
// can be forged whole, along with a network that vouches for it.
func Archive(ctx context.Context, g *Genesis, archive fs.FS, options Options) (*Report, error) {
	report, err := examine(ctx, g, archiveSource{archive}, options)
	if err != nil {
		return nil, err
	}
	return report, nil
}

// Export writes a finished poll to w as a zip archive, for audits at either
// depth; options.Depth is not used. It returns the names of the parts that
// could not be had, which the archive marks as unavailable.
func Export(ctx context.Context, network Network, id uint64, w io.Writer, options Options) (unavailable []string, err error) {
	options.Depth = Full
	source, err := openLive(ctx, client.Of(network), id, options)
	if err != nil {
		return nil, err
	}
	record, err := source.record(ctx)
	if err != nil {
		return nil, err
	}
	archive := zip.NewWriter(w)
	if err := record.writeTo(archive, "."); err != nil {
		return nil, err
	}
	turnout := source.job.GetTurnout()
	done := &progress{report: options.Progress, total: max(int(turnout.GetBallots()), int(turnout.GetRows()))}
	var ofBatches, ofRows []string
	if isVersion2(source.job) {
		ofBatches, err = source.exportBatches(ctx, archive, done)
	}
	if hasRows(source.job) && err == nil {
		ofRows, err = source.exportRows(ctx, archive, done)
	}
	if err = cmp.Or(source.checkOneEra(), err); err != nil {
		return nil, err
	}
	return slices.Concat(record.unavailable("."), ofBatches, ofRows), archive.Close()
}

func (s *liveSource) exportBatches(ctx context.Context, archive *zip.Writer, progress *progress) (unavailable []string, err error) {
	var mu sync.Mutex
	err = eachBatch(ctx, s, func(name string, batch folder) error {
		mu.Lock()
		defer mu.Unlock()
		dir := path.Join(batchesDir, name)
		unavailable = append(unavailable, batch.unavailable(dir)...)
		progress.add(len(batch) - 1) // near enough: all but its proof
		return batch.writeTo(archive, dir)
	})
	return unavailable, err
}

// A source holds a poll's files, as an archive lays them out.
type source interface {
	// record returns the files at the top.
	record(ctx context.Context) (folder, error)
	// batches calls found for each batch, with a function that loads it.
	batches(ctx context.Context, found func(name string, load func() (folder, error))) error

	// The rest are for a poll that has rows.

	// roll calls found with the file of each revision of the poll's roll, in order, until that returns false.
	roll(ctx context.Context, job *api.Job, found func(revision uint64, files folder) bool) error
	// rows returns those that are proved to be in the log, in its order. It tells c of anything that passes for one.
	rows(ctx context.Context, network *evidence.Network, job *api.Job, c *check) ([]evidence.TakenRow, error)
	// ballotsOf returns the files of some rows' ballots, by their whole paths.
	ballotsOf(ctx context.Context, rows []evidence.TakenRow) (folder, error)
}

// atOnce is the most batches, or lots of rows, that are under way. A batch is three round trips away, and most hold
// only a few ballots, so it is the network that must be kept busy and not the cores. Memory sets the limit.
const atOnce = 40

// eachBatch loads and handles batches side by side. Memory follows the number
// under way, at some megabytes each, and not the size of the poll.
func eachBatch(ctx context.Context, s source, handle func(name string, batch folder) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	listErr := s.batches(ctx, func(name string, load func() (folder, error)) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			batch, err := load()
			if err != nil {
				return fmt.Errorf("batch %s: %w", name, err)
			}
			return handle(name, batch)
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return listErr
}

type progress struct {
	report      func(done, total int)
	done, total int
}

func (p *progress) add(n int) {
	if p.done += n; p.report != nil {
		p.report(min(p.done, p.total), p.total)
	}
}

// examine runs every check that applies to the poll. Beside an error it may give those that it had made.
func examine(ctx context.Context, g *client.Genesis, s source, options Options) (*Report, error) {
	network, err := evidence.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	files, err := s.record(ctx)
	if err != nil {
		return nil, err
	}
	e := &examination{genesis: g, network: network, files: files, depth: options.Depth}
	if err := e.open(); err != nil {
		return nil, err
	}
	if err := e.startSearch(options.Receipt); err != nil {
		return nil, err
	}
	e.run("log", e.checkLog)
	if network.Fork() != nil {
		return e.report, nil // nothing signed can be believed, so there is no more to check
	}
	checkSeal, checkBallots, checkReceipt := e.checkSeal, e.checkBallots, e.checkReceipt
	if hasRows(e.record) {
		checkSeal, checkBallots, checkReceipt = e.checkBoxedSeal, e.checkRows, e.checkRowReceipt
	}
	if hasRows(e.record) && isVersion2(e.record) {
		checkBallots, checkReceipt = e.checkCarriedBallots, e.checkCarriedReceipt
	}
	e.run("authors", e.checkAuthors)
	e.run("rules", e.checkRules)
	if e.record.Spec().GetDetailsSize() > 0 {
		e.run("details", e.checkDetails)
	}
	if e.record.GetSealed() != nil {
		e.run("seal", checkSeal)
	}
	e.run("draw", e.checkDraw)
	if options.Depth == Full && !isVersion2(e.record) {
		if err := e.try("roll", func(c *check) error { return e.checkRoll(ctx, c, s) }); err != nil {
			return e.report, err
		}
	}
	if options.Depth == Full && e.record.GetKeyed() != nil {
		e.run("key", e.checkKey)
		if err := e.try("ballots", func(c *check) error { return checkBallots(ctx, c, s, options.Progress) }); err != nil {
			return e.report, err
		}
	}
	if e.complete() {
		e.run("shares", e.checkShares)
		if e.record.Spec().Locked() {
			e.run("lock", func(c *check) { e.checkLock(c, options.Organiser) })
		}
		if !e.lacksPad() {
			if err := e.try("result", func(c *check) error { return e.checkResult(ctx, c) }); err != nil {
				return e.report, err
			}
		}
	}
	e.run("fee", e.checkFee)
	if options.Receipt != nil {
		e.run("receipt", e.orLost(checkReceipt))
	}
	if options.Paper != nil {
		e.run("paper", func(c *check) { e.checkPaper(c, options.Paper) })
	}
	e.sumUp()
	if e.network.Era() != network.Era() {
		e.report.Trusted = append(e.report.Trusted, trustedEra)
	}
	return e.report, nil
}
