package audit

// What format 2 adds to an archive, and how that is read.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

const (
	bundlesDir = "bundles"
	rowsFile   = "rows.json" // in each bundle's folder
	// maxPartSize is above any ballot, and any proof of a bundle or of a roll's leaf.
	maxPartSize = 1 << 20
)

func rollFile(revision uint64) string { return fmt.Sprintf("roll/%d.json", revision) }
func bundleDir(leaf uint64) string    { return fmt.Sprintf("%s/%d", bundlesDir, leaf) }

func rowBallotFile(row evidence.TakenRow) string {
	return fmt.Sprintf("%s/%d-%d.ballot", bundleDir(row.Leaf), row.Serial, row.Turn)
}

// firstRollFile is 1 for a poll's own roll, which has no leaf but the request.
func firstRollFile(job *api.Job) uint64 {
	if job.Spec().GetRoll() == 0 {
		return 1
	}
	return 0
}

func (a archiveSource) roll(ctx context.Context, job *api.Job, found func(uint64, folder) bool) error {
	for revision := firstRollFile(job); ctx.Err() == nil; revision++ {
		files, err := a.read(".", []string{rollFile(revision)}, maxPartSize)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || !found(revision, files) {
			return err
		}
	}
	return ctx.Err()
}

func (a archiveSource) rows(ctx context.Context, network *evidence.Network, job *api.Job, c *check) (rows []evidence.TakenRow, err error) {
	entries, err := fs.ReadDir(a.FS, bundlesDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // nobody voted
	}
	var mu sync.Mutex
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, entry := range entries {
		if !entry.IsDir() || running.Err() != nil {
			continue
		}
		group.Go(func() error {
			found := new(check)
			some, err := a.bundle(network, job.GetId(), path.Join(bundlesDir, entry.Name()), found)
			mu.Lock()
			defer mu.Unlock()
			rows = append(rows, some...)
			c.join(found)
			return err
		})
	}
	err = errors.Join(err, group.Wait(), ctx.Err())
	slices.SortStableFunc(rows, func(a, b evidence.TakenRow) int { return cmp.Compare(a.Leaf, b.Leaf) })
	return rows, err
}

// bundle returns the rows that one folder proves, and finds what else is in it.
func (a archiveSource) bundle(network *evidence.Network, id uint64, dir string, c *check) ([]evidence.TakenRow, error) {
	names, err := a.filesUnder(dir)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	var files folder
	if slices.Contains(names, rowsFile) {
		if files, err = a.read(dir, []string{rowsFile}, maxPartSize); err != nil {
			return nil, err
		}
	}
	rows, err := provedRows(network, id, dir, files)
	if err != nil {
		c.find(BallotAdded, "%q was never acknowledged: %v", dir, err)
		return nil, nil
	}
	named := make(map[string]bool, len(rows))
	for _, row := range rows {
		named[path.Base(rowBallotFile(row))] = true
	}
	for _, name := range names {
		if name != rowsFile && !named[strings.TrimSuffix(name, unavailableSuffix)] {
			c.find(BallotAdded, "%q is in %s, whose rows do not name it", name, dir)
		}
	}
	return rows, nil
}

func provedRows(network *evidence.Network, id uint64, dir string, files folder) (rows []evidence.TakenRow, err error) {
	list := new(api.ListRowsResponse)
	if err := files.getJSON(rowsFile, list); err != nil {
		return nil, err
	}
	if leaves := list.GetProof().GetLeaves(); len(leaves) != 1 || bundleDir(leaves[0].Index) != dir || len(list.Rows) == 0 || list.Next != 0 {
		return nil, errors.New("its proof is not of the rows of that one event")
	}
	proved, err := network.Rows(&api.ListRowsRequest{Job: id}, list)
	for _, row := range proved {
		rows = append(rows, row.Taken())
	}
	return rows, err
}

func (a archiveSource) ballotsOf(_ context.Context, rows []evidence.TakenRow) (folder, error) {
	files := make(folder, len(rows))
	for _, row := range rows {
		name := rowBallotFile(row)
		data, err := a.readFile(name, maxPartSize)
		if errors.Is(err, fs.ErrNotExist) {
			name += unavailableSuffix
			data, err = a.readFile(name, maxPartSize)
		}
		if err == nil {
			files[name] = data
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}
