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
