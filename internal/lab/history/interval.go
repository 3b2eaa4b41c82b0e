package history

// Interval is how one machine's cores were spent in a fraction of a second. Times are core-milliseconds.
type Interval struct {
	Part  string  `json:"part"`
	From  float64 `json:"from"`
	To    float64 `json:"to"`
	Cores int     `json:"cores"`
	// Idle cores had nothing to run. Disk is the part of that in which some thread waited for a disk.
	Idle   int `json:"idle,omitempty"`
	Disk   int `json:"disk,omitempty"`
	Stolen int `json:"stolen,omitempty"`
	// Sent is the bytes that left on all interfaces.
	Sent uint64 `json:"sent,omitempty"`
	// Used has each replica, box and gateway by name. Operators, and the lab's own processes, go by their kind.
	Used map[string]Used `json:"used,omitempty"`
}

// Used is the time for which some processes ran, and the part of it that was in the kernel.
type Used struct {
	CPU    int `json:"cpu"`
	Kernel int `json:"kernel,omitempty"`
}
