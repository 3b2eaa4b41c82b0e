package console

import (
	"cmp"
	"io"
	"net/http"
	"net/url"
	"time"
)

// passphraseHeader has a backup's passphrase, escaped as a part of a URL is.
const passphraseHeader = "Backup-Passphrase"

// SetPassphrase sets that of backups, until the console stops. While it is empty, the page asks for one.
func (c *Console) SetPassphrase(text string) { c.passphrase.Store(text) }

func (c *Console) knownPassphrase() string {
	text, _ := c.passphrase.Load().(string)
	return text
}

func (c *Console) backup(w http.ResponseWriter, r call) error {
	saveAs(w, "quorumglass-backup-"+time.Now().Format(time.DateOnly)+".age")
	out := &begun{Writer: w}
	err := r.desk.Backup(out, c.knownPassphrase())
	if err != nil && out.hasBegun {
		panic(http.ErrAbortHandler) // so that the browser does not save a part as the whole
	}
	return err
}

type begun struct {
	io.Writer
	hasBegun bool
}

func (b *begun) Write(data []byte) (int, error) {
	b.hasBegun = true
	return b.Writer.Write(data)
}

func (c *Console) restore(r call) (any, error) {
	return r.desk.Restore(io.LimitReader(r.Body, maxBackup), func() (string, error) {
		typed, err := url.PathUnescape(r.Header.Get(passphraseHeader))
		return cmp.Or(typed, c.knownPassphrase()), err
	})
}
