// Package vault keeps an organiser's secrets off the disk. They are sealed with a [Key],
// which is itself either in the system's key store or encrypted under a passphrase.
package vault

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"golang.org/x/crypto/nacl/secretbox"
)

const nonceSize = 24

// Errors that a person can mend.
var (
	ErrWrongPassphrase = errors.New("the passphrase is wrong")
	ErrNotInKeyStore   = errors.New("the system's key store did not give the key")
	ErrDamaged         = errors.New("a sealed secret is damaged")
)

// A Key seals the secrets of one store.
type Key struct {
	Secret [32]byte
	Lock   Lock
}

// A Lock says how to get a [Key] again, and is no secret. Exactly one field is set.
type Lock struct {
	// Entry is the key's name in the key store.
	Entry string `json:"entry,omitempty"`
	// Wrapped is the key, encrypted under a passphrase.
	Wrapped []byte `json:"wrapped,omitempty"`
}

// Seal encrypts a secret.
func (k *Key) Seal(plain []byte) []byte {
	var nonce [nonceSize]byte
	rand.Read(nonce[:])
	return secretbox.Seal(nonce[:], plain, &nonce, &k.Secret)
}

// Unseal undoes [Key.Seal].
func (k *Key) Unseal(sealed []byte) ([]byte, error) {
	if len(sealed) < nonceSize {
		return nil, ErrDamaged
	}
	plain, ok := secretbox.Open(nil, sealed[nonceSize:], (*[nonceSize]byte)(sealed), &k.Secret)
	if !ok {
		return nil, ErrDamaged
	}
	return plain, nil
}

// A Keeper makes keys, and finds them again.
type Keeper struct {
	Store KeyStore
	// Passphrase is called only if one is needed. A new one should be asked for twice.
	Passphrase func(isNew bool) (string, error)
	// PreferPassphrase keeps a new key out of the Store, for a script that may next run where there is none.
	PreferPassphrase bool
}

// Key returns the key of a lock, or a new key if lock is nil.
func (k Keeper) Key(lock *Lock) (*Key, error) {
	if lock == nil {
		return k.newKey()
	}
	read := k.unwrap
	if lock.Entry != "" {
		read = k.fetch
	}
	secret, err := read(lock)
	if err != nil {
		return nil, err
	}
	key := &Key{Lock: *lock}
	if len(secret) != len(key.Secret) {
		return nil, ErrDamaged
	}
	copy(key.Secret[:], secret)
	return key, nil
}

func (k Keeper) newKey() (*Key, error) {
	key, entry := new(Key), rand.Text()
	rand.Read(key.Secret[:])
	// Only trying shows whether a machine has a key store that works.
	if !k.PreferPassphrase && k.Store.Set(entry, hex.EncodeToString(key.Secret[:])) == nil {
		key.Lock.Entry = entry
		return key, nil
	}
	passphrase, err := k.Passphrase(true)
	if err != nil {
		return nil, err
	}
	var wrapped bytes.Buffer
	if err := Encrypt(&wrapped, bytes.NewReader(key.Secret[:]), passphrase); err != nil {
		return nil, err
	}
	key.Lock.Wrapped = wrapped.Bytes()
	return key, nil
}

func (k Keeper) fetch(lock *Lock) ([]byte, error) {
	text, err := k.Store.Get(lock.Entry)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrNotInKeyStore, err)
	}
	return hex.DecodeString(text)
}

func (k Keeper) unwrap(lock *Lock) ([]byte, error) {
	passphrase, err := k.Passphrase(false)
	if err != nil {
		return nil, err
	}
	plain, err := Decrypt(bytes.NewReader(lock.Wrapped), passphrase)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(plain)
}
