package organiser

// Progress says how far a poll's mail has come. It counts voters who have an address, and only messages with their present link.
type Progress struct {
	// Reached have been sent a message of any kind.
	Reached int `json:"reached"`
	// Invited have been sent an invitation. Of the rest who have not voted, ToInvite have none queued, and Inviting have one waiting.
	Invited  int `json:"invited"`
	ToInvite int `json:"to_invite"`
	Inviting int `json:"inviting"`
	// NotNeeded voted before any invitation went.
	NotNeeded int `json:"not_needed"`
	// Reminding have not voted, and have a reminder waiting.
	Reminding int `json:"reminding"`
}

func (p *Progress) add(more Progress) {
	p.Reached += more.Reached
	p.Invited += more.Invited
	p.ToInvite += more.ToInvite
	p.Inviting += more.Inviting
	p.NotNeeded += more.NotNeeded
	p.Reminding += more.Reminding
}
