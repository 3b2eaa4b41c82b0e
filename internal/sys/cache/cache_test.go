package cache

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestLoadingAndDropping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[rune, rune](20)
		var loads string
		get := func(keys string) {
			for _, key := range keys {
				value, err := c.Get(t.Context(), key, func() (rune, int, error) {
					loads += string(key)
					time.Sleep(time.Second)
					if key == '!' {
						return 0, 0, errors.New("no such value")
					}
					if key == '-' {
						return key, Unkept, nil
					}
					return key, 10, nil
				})
				if (err != nil) != (key == '!') || err == nil && value != key {
					t.Errorf("Get(%c) = %c, %v", key, value, err)
				}
			}
		}
		go get("a")
		synctest.Wait()
		get("a")      // joins the load that is under way
		get("baca!!") // c takes the place of b, and errors are not kept
		time.Sleep(time.Minute)
		get("a")
		c.DropIdle(time.Minute)
		get("acb--")
		if want := "abc!!cb--"; loads != want || c.Bytes() != 20 {
			t.Errorf("loaded %q and kept %d bytes, want %q and 20", loads, c.Bytes(), want)
		}
	})
}

func TestAValueLingersAfterItWasLastNeededOrUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[int, int](100)
		use := func(size int) {
			c.Get(t.Context(), size, func() (int, int, error) { return 0, size, nil })
		}
		minuteLater := func(needed, want int) {
			t.Helper()
			time.Sleep(time.Minute)
			if c.DropUnneeded(90*time.Second, func(size int) bool { return size == needed }); c.Bytes() != want {
				t.Errorf("%d bytes are kept, want %d", c.Bytes(), want)
			}
		}
		use(1)
		use(2)
		use(4)
		minuteLater(1, 1+2+4)
		use(2)
		minuteLater(1, 1+2)
		minuteLater(0, 1)
		minuteLater(0, 0)
	})
}
