package vault

import (
	"sync"

	"github.com/zalando/go-keyring"
)

// A KeyStore keeps short secrets by name.
type KeyStore interface {
	Set(name, secret string) error
	Get(name string) (string, error)
}

// System is the Keychain on macOS, the Credential Manager on Windows, and the Secret Service elsewhere.
type System struct{}

const service = "quorumglass"

func (System) Set(name, secret string) error   { return keyring.Set(service, name, secret) }
func (System) Get(name string) (string, error) { return keyring.Get(service, name) }

// Memory lasts only as long as the process. It is for a store that does too, such as the demo's.
type Memory struct{ secrets sync.Map }

func (m *Memory) Set(name, secret string) error {
	m.secrets.Store(name, secret)
	return nil
}

func (m *Memory) Get(name string) (string, error) {
	secret, ok := m.secrets.Load(name)
	if !ok {
		return "", keyring.ErrNotFound
	}
	return secret.(string), nil
}
