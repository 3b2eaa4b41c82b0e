package audit

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// The layout of an archive, which docs/archives.md describes for its readers.
const (
	formatFile     = "format"
	genesisFile    = "genesis.json"
	pollFile       = "poll.json"
	proofFile      = "proof.json" // beside poll.json, and in each batch's folder
	checkpointFile = "checkpoint.json"
	notesFile      = "notes.json"
	unlockedFile   = "unlocked.json"
	releaseFile    = "release"
	revokedFile    = "revoked.json" // in the folder of a batch that skipped a revoked serial
	registryFile   = "registry"
	detailsFile    = "details"
	keyFile        = "key"
	totalFile      = "total"
	batchesDir     = "batches"

	// An empty file with this suffix stands for one that could not be had. It
	// tells a ballot that the network lost from one taken out of the archive.
	unavailableSuffix = ".unavailable"
)

func operatorKeyFile(member uint32) string { return fmt.Sprintf("member-%02d.key", member) }
func dealingFile(member uint32) string     { return fmt.Sprintf("member-%02d.dealing", member) }
func sliceFile(member uint32) string       { return fmt.Sprintf("member-%02d.slice", member) }
func anchorFile(member uint32) string      { return fmt.Sprintf("member-%02d.anchor", member) }
func shareProofFile(member uint32) string  { return fmt.Sprintf("member-%02d.share-proof", member) }
func ballotFile(serial uint32) string      { return fmt.Sprintf("%d.ballot", serial) }
func batchDir(number uint32) string        { return fmt.Sprintf("%06d", number) }

// With [records.MaxArchivedRecord], these bound the memory that a hostile archive can take.
const (
	maxFileSize      = 96 << 20
	maxNameLength    = 256
	maxJSONStructure = 1 << 20
)

// A folder maps file names to contents.
type folder map[string][]byte

// put adds a file, or marks it unavailable if there is no data.
func (f folder) put(name string, data []byte) {
	if len(data) == 0 {
		name += unavailableSuffix
	}
	f[name] = data
}

func (f folder) putJSON(name string, message proto.Message) error {
	data, err := api.ToJSON(message, "  ")
	f[name] = data
	return err
}

func (f folder) getJSON(name string, message proto.Message) error {
	data, ok := f[name]
	if !ok {
		return fmt.Errorf("there is no %s", name)
	}
	if wire.JSONStructure(data) > maxJSONStructure {
		return fmt.Errorf("%s has too many entries to be part of a poll", name)
	}
	if err := api.FromJSON(data, message); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if !api.IsSpeltAs(data, message) {
		return fmt.Errorf("%s is not spelt as the API writes it", name)
	}
	return nil
}

func (f folder) names() []string { return slices.Sorted(maps.Keys(f)) }

func (f folder) unavailable(dir string) (paths []string) {
	for _, name := range f.names() {
		if name, ok := strings.CutSuffix(name, unavailableSuffix); ok {
			paths = append(paths, path.Join(dir, name))
		}
	}
	return paths
}

// writeTo stores the files uncompressed, since nearly all their bytes are random.
func (f folder) writeTo(archive *zip.Writer, dir string) error {
	for _, name := range f.names() {
		w, err := archive.CreateHeader(&zip.FileHeader{Name: path.Join(dir, name), Method: zip.Store})
		if err != nil {
			return err
		}
		if _, err := w.Write(f[name]); err != nil {
			return err
		}
	}
	return nil
}

type archiveSource struct{ fs.FS }

// isOfRecord leaves out stray files, the copy of the genesis, and slices, which no export has and nothing in the log vouches for.
func isOfRecord(name string) bool {
	fixed := []string{pollFile, proofFile, checkpointFile, notesFile, erasFile, registryFile, detailsFile, keyFile, totalFile, unlockedFile, releaseFile}
	return slices.Contains(fixed, name) || (strings.HasPrefix(name, "member-") && path.Ext(name) != path.Ext(sliceFile(0)))
}

func (a archiveSource) record(context.Context) (folder, error) {
	if err := checkZipNames(a.FS); err != nil {
		return nil, err
	}
	if err := a.checkFormat(); err != nil {
		return nil, err
	}
	entries, err := fs.ReadDir(a, ".")
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() && isOfRecord(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return a.read(".", names, records.MaxArchivedRecord)
}

// checkZipNames refuses names that programs unpack in different ways. One could hide a file behind the one that is audited.
func checkZipNames(archive fs.FS) error {
	var files []*zip.File
	switch z := archive.(type) {
	case *zip.Reader:
		files = z.File
	case *zip.ReadCloser:
		files = z.File
	}
	seen := map[string]bool{}
	for _, file := range files {
		if len(file.Name) > maxNameLength {
			return fmt.Errorf("the zip file has a name of over %d bytes", maxNameLength)
		}
		name := strings.TrimSuffix(strings.TrimPrefix(file.Name, "./"), "/")
		if name != "" && (name == "." || !fs.ValidPath(name) || strings.Contains(name, `\`) || seen[name]) {
			return fmt.Errorf("the zip file has %q twice, or that is no plain name", file.Name)
		}
		seen[name] = true
	}
	return nil
}

func (a archiveSource) batches(ctx context.Context, found func(string, func() (folder, error))) error {
	entries, err := fs.ReadDir(a, batchesDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // nobody voted
	}
	for _, entry := range entries {
		if !entry.IsDir() || ctx.Err() != nil {
			continue
		}
		dir := path.Join(batchesDir, entry.Name())
		names, err := a.filesUnder(dir)
		if err != nil {
			return err
		}
		if len(names) > 0 {
			found(entry.Name(), func() (folder, error) { return a.read(dir, names, rpc.MaxMessageSize) })
		}
	}
	return errors.Join(err, ctx.Err())
}

// filesUnder lists those at any depth, by their paths from dir.
func (a archiveSource) filesUnder(dir string) (names []string, err error) {
	err = fs.WalkDir(a, dir, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, strings.TrimPrefix(name, dir+"/"))
		}
		return err
	})
	return names, err
}

// read loads some of dir's files, up to a total size.
func (a archiveSource) read(dir string, names []string, budget int64) (folder, error) {
	files := folder{}
	for _, name := range names {
		data, err := a.readFile(path.Join(dir, name), min(budget, maxFileSize))
		if err != nil {
			return nil, err
		}
		files[name], budget = data, budget-int64(len(data))
	}
	return files, nil
}

func (a archiveSource) readFile(name string, limit int64) ([]byte, error) {
	file, err := a.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() < 0 || info.Size() > limit {
		return nil, fmt.Errorf("%s is too large to be part of a poll", name)
	}
	data := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	// A file that fails zip's checksum goes on to our own checks, which say more.
	if _, err := data.ReadFrom(io.LimitReader(file, info.Size())); err != nil && !errors.Is(err, zip.ErrChecksum) {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return data.Bytes(), nil
}
