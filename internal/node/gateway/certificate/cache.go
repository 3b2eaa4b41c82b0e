package certificate

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"sync"
	"syscall"

	"golang.org/x/crypto/acme/autocert"
)

// A cache keeps a disk's trouble from the library, which would then neither order a certificate nor serve a renewed one.
// What is damaged can be had from the authority again, and what cannot be written waits in memory.
type cache struct {
	autocert.Cache

	mu      sync.Mutex
	unsaved map[string][]byte
}

func newCache(folder autocert.Cache) *cache {
	return &cache{Cache: folder, unsaved: map[string][]byte{}}
}

func (c *cache) Get(ctx context.Context, name string) ([]byte, error) {
	c.mu.Lock()
	data, waits := c.unsaved[name]
	c.mu.Unlock()
	if waits {
		return data, nil
	}
	data, err := c.Cache.Get(ctx, name)
	if errors.Is(err, syscall.EIO) || (err == nil && hasDamagedKey(data)) {
		return nil, autocert.ErrCacheMiss
	}
	return data, err
}

// hasDamagedKey judges the key with which each of the library's files begins. It judges the rest itself.
func hasDamagedKey(data []byte) bool {
	block, _ := pem.Decode(data)
	if block == nil {
		return true
	}
	_, err := x509.ParseECPrivateKey(block.Bytes)
	return err != nil && block.Type == "EC PRIVATE KEY"
}

func (c *cache) Put(ctx context.Context, name string, data []byte) error {
	c.mu.Lock()
	c.unsaved[name] = data
	c.mu.Unlock()
	c.save(ctx) // Source.Run tries again, and says why
	return nil
}

func (c *cache) Delete(ctx context.Context, name string) error {
	c.mu.Lock()
	delete(c.unsaved, name)
	c.mu.Unlock()
	return c.Cache.Delete(ctx, name)
}

func (c *cache) save(ctx context.Context) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, data := range c.unsaved {
		if failure := c.Cache.Put(ctx, name, data); failure != nil {
			err = failure
		} else {
			delete(c.unsaved, name)
		}
	}
	return err
}
