package vault

import (
	"bufio"
	"errors"
	"io"

	"filippo.io/age"
)

// WorkFactor is the base-2 logarithm of what it costs to try a passphrase. It is age's
// default, which takes about a second and 256 MB. Only tests change it.
var WorkFactor = mostWork

// mostWork bounds the memory that a file can ask for.
const mostWork = 18

// Encrypt writes plain as an age file, which the age command can open too.
func Encrypt(w io.Writer, plain io.Reader, passphrase string) error {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return err
	}
	recipient.SetWorkFactor(WorkFactor)
	encrypted, err := age.Encrypt(w, recipient)
	if err != nil {
		return err
	}
	if _, err := io.Copy(encrypted, plain); err != nil {
		return err // with no last chunk, so that a part is never taken for the whole
	}
	return encrypted.Close()
}

// IsEncrypted reports whether r begins as [Encrypt] writes.
func IsEncrypted(r *bufio.Reader) bool {
	const magic = "age-encryption.org/"
	start, _ := r.Peek(len(magic)) // a shorter file is none
	return string(start) == magic
}

// Decrypt undoes [Encrypt]. Reading fails if the file has been changed or cut short.
func Decrypt(r io.Reader, passphrase string) (io.Reader, error) {
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil { // it is empty
		return nil, ErrWrongPassphrase
	}
	identity.SetMaxWorkFactor(mostWork)
	plain, err := age.Decrypt(r, identity)
	if _, ok := errors.AsType[*age.NoIdentityMatchError](err); ok {
		return nil, ErrWrongPassphrase
	}
	return plain, err
}
