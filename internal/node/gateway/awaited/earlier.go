package awaited

// A gateway follows the log only from its start. In a poll that was open then, any voter may have a row already,
// and the ledger is asked about each until all of the poll's earlier rows have been read.

// RowsRead says how far those have been read.
type RowsRead struct {
	// Next is the leaf to read on from.
	Next uint64
	All  bool
}

// EarlierRows returns how far a poll's have been read. One that needs none has had all.
func (c *Core) EarlierRows(id uint64) RowsRead {
	if p := c.polls[id]; p != nil && p.known && !p.Ended && !p.Whole {
		return p.earlier
	}
	return RowsRead{All: true}
}

// TakeEarlierRows notes the voter numbers whose first ballots are in the next page. It ends no voter, since one who is here still needs their receipt.
func (c *Core) TakeEarlierRows(id uint64, serials []uint32, after RowsRead) {
	if p := c.polls[id]; p != nil {
		for _, serial := range serials {
			c.noteRow(p, serial, 0)
		}
		p.earlier = after
	}
}

// mayHaveEarlierRow is true of a change whatever has been read. One whose turn was taken before this run leaves a warning, so it must be asked about.
func (v *voter) mayHaveEarlierRow() bool {
	return !v.poll.Whole && (v.Turn != 0 || !v.poll.earlier.All)
}
