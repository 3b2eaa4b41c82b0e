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

func progressOf(s source, poll string) (p Progress, err error) {
	err = s.QueryRow(`SELECT count(*) FILTER (WHERE sent), count(*) FILTER (WHERE invited),
			count(*) FILTER (WHERE NOT voted AND NOT invitations), count(*) FILTER (WHERE NOT voted AND NOT invited AND inviting),
			count(*) FILTER (WHERE voted AND NOT invited), count(*) FILTER (WHERE NOT voted AND reminding)
		FROM (SELECT v.voted,
				count(*) FILTER (WHERE state = 'sent') AS sent,
				count(*) FILTER (WHERE kind = ?2) AS invitations,
				count(*) FILTER (WHERE kind = ?2 AND state = 'sent') AS invited,
				count(*) FILTER (WHERE kind = ?2 AND state = 'waiting') AS inviting,
				count(*) FILTER (WHERE kind = ?3 AND state = 'waiting') AS reminding
			FROM voters v LEFT JOIN messages m INDEXED BY messages_by_voter ON m.poll = v.poll AND m.voter = v.id AND m.serial = v.serial
			WHERE v.poll = ?1 AND v.email != '' GROUP BY v.id)`,
		poll, invitation, reminder).Scan(&p.Reached, &p.Invited, &p.ToInvite, &p.Inviting, &p.NotNeeded, &p.Reminding)
	return p, err
}
