package organiser

import (
	"archive/tar"
	"bytes"
	"cmp"
	"io"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

func TestABackupThatComputesItsRowsIsRefused(t *testing.T) {
	for name, statement := range map[string]string{
		"a view":    "CREATE VIEW more AS SELECT 1",
		"a trigger": "CREATE TRIGGER more AFTER UPDATE ON settings BEGIN SELECT 1; END",
		"a column":  "ALTER TABLE staff ADD more AS (zeroblob(9))",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := oldOffice{&office{T: t}, unpack(t, "2.1")}
			o.openConsole("console")
			o.sql(statement)
			_, err := o.Restore(bytes.NewReader(o.backedUp()), typing(passphrase))
			o.refused(err, "not a backup")
		})
	}
}

func TestABackupWithASparseArchiveIsRefused(t *testing.T) {
	t.Parallel()
	o := oldOffice{&office{T: t}, unpack(t, "2.1")}
	o.openConsole("console")
	plain, err := vault.Decrypt(bytes.NewReader(o.backedUp()), passphrase)
	o.must(err)
	// Package tar writes no sparse file, so its records are renamed afterwards.
	var packed, backup bytes.Buffer
	records := map[string]string{"NEW.sparse.size": "1000000", "NEW.sparse.numblocks": "1", "NEW.sparse.map": "0,0"}
	o.must(tar.NewWriter(&packed).WriteHeader(&tar.Header{Name: "poll-9.zip", PAXRecords: records}))
	sparse := bytes.ReplaceAll(packed.Bytes(), []byte("NEW."), []byte("GNU."))
	whole, err := io.ReadAll(plain)
	o.must(cmp.Or(err, vault.Encrypt(&backup, bytes.NewReader(append(whole, sparse...)), passphrase)))
	_, err = o.Restore(&backup, typing(passphrase))
	o.refused(err, "not a backup")
}
