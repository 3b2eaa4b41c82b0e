package api

// ByLeaf returns the part of a receipt that is the same wherever and whenever it is
// asked for: all but the checkpoint and the path to it. Two receipts for one ballot
// are equal in this form.
func (r *Receipt) ByLeaf() *Receipt {
	bare := &Receipt{Job: r.GetJob(), Serial: r.GetSerial(), BallotDigest: r.GetBallotDigest(), Row: r.GetRow(), Proof: new(LogProof)}
	for _, leaf := range r.GetProof().GetLeaves() {
		bare.Proof.Leaves = append(bare.Proof.Leaves, &LogProof_Leaf{Index: leaf.GetIndex(), Data: leaf.GetData()})
	}
	return bare
}
