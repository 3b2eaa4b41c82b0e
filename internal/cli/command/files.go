package command

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// ExplainExisting rewords the refusal to replace a file that cannot be made again.
func ExplainExisting(err error, path string) error {
	if errors.Is(err, fs.ErrExist) {
		return WithHint(fmt.Errorf("%s exists already", path), "name another file, or move that one away")
	}
	return err
}

func CheckAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return ExplainExisting(fs.ErrExist, path)
	}
	return nil
}

// PublicKey returns the key that args name or, if they name none, the session's.
func (s *Session) PublicKey(args []string) (ed25519.PublicKey, error) {
	if len(args) == 0 {
		key, err := s.Key()
		if err != nil {
			return nil, err
		}
		return keyfile.Public(key), nil
	}
	key, err := keyfile.ParsePublic(args[0])
	if err != nil {
		return nil, UsageError{err}
	}
	return key, nil
}

func LoadReceipt(path string) (*api.Receipt, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	receipt := new(api.Receipt)
	if err := api.FromJSON(text, receipt); err != nil {
		return nil, fmt.Errorf("%s is not a receipt: %w", path, err)
	}
	return receipt, nil
}

// LoadPaper returns a return of paper ballots, and its file.
func LoadPaper(path string) ([]byte, *api.Paper, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	paper, err := election.ParsePaper(file)
	if err != nil {
		return nil, nil, Usagef("%s: %w", path, err)
	}
	return file, paper, nil
}
