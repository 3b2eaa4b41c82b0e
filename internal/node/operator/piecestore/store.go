// Package piecestore reads the pieces of ballot batches that an operator of version 2.0 or 2.1
// stored, in one file of checksummed records for each job. It never writes to one.
package piecestore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	fileSuffix = ".pieces"
	// rewriteSuffix follows it in the name of a copy that a crash of version 2 may have left.
	rewriteSuffix = ".new"
)

// A BatchID is the digest that members signed.
type BatchID = [32]byte

// A Store is safe for concurrent use.
type Store struct{ dir string }

// New returns a network's store in a data folder. Neither need exist.
func New(dataDir string, network [32]byte) *Store {
	return &Store{filepath.Join(dataDir, fmt.Sprintf("pieces-%x", network[:8]))}
}

func (s *Store) path(job uint64) string {
	return filepath.Join(s.dir, strconv.FormatUint(job, 10)+fileSuffix)
}

// Remove drops all of a job's pieces.
func (s *Store) Remove(job uint64) error {
	return errors.Join(os.RemoveAll(s.path(job)+rewriteSuffix), os.RemoveAll(s.path(job)))
}

// Jobs lists the jobs that have a file.
func (s *Store) Jobs() ([]uint64, error) {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var jobs []uint64
	for _, entry := range entries {
		number, ours := strings.CutSuffix(entry.Name(), fileSuffix)
		if job, err := strconv.ParseUint(number, 10, 64); ours && err == nil {
			jobs = append(jobs, job)
		}
	}
	return jobs, err
}
