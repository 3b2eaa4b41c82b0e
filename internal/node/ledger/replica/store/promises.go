package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// Pebble takes a write-ahead log or a manifest that is cut short for one that a
// crash interrupted, and opens without a word on what is left. Two things show it up.
//
// Writes are numbered. Each adds a key with its number and deletes the one before,
// so a database that has lost writes from its middle has two such keys.
//
// A small file beside the database repeats the last number, so one that has lost
// writes from its end is behind that file. The file also repeats the vote and the
// log's end, which is all that a replica has promised its peers. One that loses its
// database but not this file therefore does not count as blank.

// promises is the content of that file. It is written after the database is synced
// and is not synced itself, so a power cut can leave it behind, but never ahead.
type promises struct {
	Serial uint64
	Vote   core.Vote
	Last   core.Position
}

func serialKey(serial uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixSerial}, serial)
}

// readSerial returns the number of the last write, or zero if there has been none.
func readSerial(db pebble.Reader) (serial uint64, err error) {
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixSerial}, UpperBound: []byte{prefixSerial + 1}})
	if err != nil {
		return 0, err
	}
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		if serial != 0 || len(iter.Key()) != len(serialKey(0)) {
			return 0, fmt.Errorf("%w: writes after number %d are missing", errCorrupt, serial)
		}
		serial = binary.BigEndian.Uint64(iter.Key()[1:])
	}
	return serial, iter.Error()
}

// checkSerial fails unless a database has every write up to atLeast.
func checkSerial(db pebble.Reader, atLeast uint64) (serial uint64, err error) {
	serial, err = readSerial(db)
	if err == nil && serial < atLeast {
		err = fmt.Errorf("%w: it has %d writes of %d", errCorrupt, serial, atLeast)
	}
	return serial, err
}

// checksum covers the stamp, so that another replica's file is ignored.
func (s *Store) checksum(p promises) uint32 {
	return crc32.ChecksumIEEE(append(encode(s.cfg.Stamp), encode(p)...))
}

// readPromises returns the zero value if the file is missing or damaged.
func (s *Store) readPromises() promises {
	file, err := s.cfg.Disk.Open(s.path(promisesName))
	if err != nil {
		return promises{}
	}
	defer file.Close()
	var stored struct {
		Promises promises
		Checksum uint32
	}
	err = binary.Read(io.NewSectionReader(file, 0, 1<<10), binary.BigEndian, &stored)
	if err != nil || stored.Checksum != s.checksum(stored.Promises) {
		return promises{}
	}
	return stored.Promises
}

// promise records the state of the database, which has just been synced.
func (s *Store) promise() {
	p := promises{Serial: s.serial.Load(), Vote: s.vote, Last: s.last}
	if s.last.Behind(s.owed) {
		p.Last = s.owed
	}
	s.promising.Lock()
	defer s.promising.Unlock()
	s.promised = p
	s.writePromises()
}

func (s *Store) writePromises() {
	if s.promisesFile == nil {
		s.promisesFile, _ = s.cfg.Disk.OpenReadWrite(s.path(promisesName), vfs.WriteCategoryUnspecified)
	}
	s.promisesFile.WriteAt(binary.BigEndian.AppendUint32(encode(s.promised), s.checksum(s.promised)), 0)
}

// renewPromises writes the file afresh, in case it has been deleted, and makes it durable.
func (s *Store) renewPromises() {
	s.promising.Lock()
	s.closePromises()
	s.writePromises()
	file := s.promisesFile
	s.promising.Unlock()
	file.Sync() // a failure stops the disk
	s.cfg.Disk.SyncDir(s.cfg.Dir)
}

func (s *Store) closePromises() {
	if s.promisesFile != nil {
		s.promisesFile.Close()
		s.promisesFile = nil
	}
}
