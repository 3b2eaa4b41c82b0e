package peer

import (
	"slices"
	"sync"
)

// A book tracks where the members are. A member's word on its own address is
// believed. Its word on others' is only worth a try, which TLS makes harmless;
// it lets two members find each other when both have moved.
type book struct {
	cfg       Config
	mu        sync.Mutex
	addresses []string
	hearsay   [][]string // by the member who said it
}

func newBook(cfg Config) *book {
	b := &book{cfg: cfg, addresses: slices.Clone(cfg.Configured), hearsay: make([][]string, len(cfg.Configured))}
	if len(cfg.Saved) == len(b.addresses) {
		copy(b.addresses, cfg.Saved)
		b.addresses[cfg.Self] = cfg.Configured[cfg.Self]
	}
	return b
}

func (b *book) current() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.addresses)
}

// learn takes in a member's own book.
func (b *book) learn(from int, addresses []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(addresses) != len(b.addresses) {
		return
	}
	b.hearsay[from] = addresses
	if b.addresses[from] != addresses[from] {
		b.cfg.Logger.Info("replica has moved", "replica", from+1, "address", addresses[from])
		b.addresses[from] = addresses[from]
		b.cfg.Save(b.addresses)
	}
}

// candidates lists the addresses at which a member may be, the likeliest first.
func (b *book) candidates(member int) []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	candidates := []string{b.addresses[member]}
	for _, said := range append(slices.Clone(b.hearsay), b.cfg.Configured) {
		if said != nil && !slices.Contains(candidates, said[member]) {
			candidates = append(candidates, said[member])
		}
	}
	return candidates
}
