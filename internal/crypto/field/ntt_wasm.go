package field

// Lattigo's ring package imports net/http and a test library, which would add
// 0.7 MB, compressed, to every voter's download.

func newForward(d *Domain) transform { return newTextbookForward(d) }

func newInverse(d *Domain) transform { return newTextbookInverse(d) }
