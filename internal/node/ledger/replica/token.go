package replica

import "fmt"

// Token returns what the next process may have as Config.Token in an era, or nil. It is for after Run, and gives one only
// if the replica was open and sound, and has closed its database. The caller must know that a majority of that era
// meets every majority of this one. Nothing may keep the token but the memory of those two processes.
func (r *Replica) Token(era [32]byte) []byte {
	if last := r.loop.view(); !r.closedWell || last.Waiting != "" || last.Damaged {
		return nil
	}
	return r.tokenFor(era)
}

func (r *Replica) tokenFor(era [32]byte) []byte {
	vote, last := r.store.Promised()
	return fmt.Appendf(nil, "%x %x %v %v", era, r.cfg.Identity, vote, last)
}
