package certificate

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"golang.org/x/crypto/acme/autocert"
)

type failingFolder struct {
	autocert.Cache
	fault error
}

func (f *failingFolder) Get(ctx context.Context, name string) ([]byte, error) {
	if f.fault == syscall.EIO {
		return nil, f.fault
	}
	return f.Cache.Get(ctx, name)
}

func (f *failingFolder) Put(ctx context.Context, name string, data []byte) error {
	if f.fault != nil {
		return f.fault
	}
	return f.Cache.Put(ctx, name, data)
}

func TestWhatAFullDiskRefusesIsUsedAndSavedLater(t *testing.T) {
	folder := &failingFolder{autocert.DirCache(t.TempDir()), syscall.ENOSPC}
	c, ctx := newCache(folder), t.Context()
	err := c.Put(ctx, "host", []byte("renewed"))
	if got, _ := c.Get(ctx, "host"); err != nil || string(got) != "renewed" || !errors.Is(c.save(ctx), syscall.ENOSPC) {
		t.Fatalf("on a full disk it has %q: %v", got, err)
	}
	folder.fault = nil
	err = c.save(ctx)
	if got, _ := folder.Get(ctx, "host"); err != nil || string(got) != "renewed" {
		t.Errorf("once there is room the disk has %q: %v", got, err)
	}
}

func TestWhatIsDamagedOrUnreadableIsOrderedAgain(t *testing.T) {
	folder := &failingFolder{Cache: autocert.DirCache(t.TempDir())}
	for _, folder.fault = range []error{nil, syscall.EIO} {
		for _, text := range []string{"", "junk", "-----BEGIN EC PRIVATE KEY-----\nAAAA\n-----END EC PRIVATE KEY-----\n"} {
			if err := folder.Cache.Put(t.Context(), "host", []byte(text)); err != nil {
				t.Fatal(err)
			}
			if _, err := newCache(folder).Get(t.Context(), "host"); err != autocert.ErrCacheMiss {
				t.Errorf("%q, with the fault %v, gives %v", text, folder.fault, err)
			}
		}
	}
}
