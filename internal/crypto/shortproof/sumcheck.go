package shortproof

import "github.com/quorumglass/quorumglass/internal/crypto/field"

// sumcheck is steps 5 and 6. It shows that Σ eq(τ, i)·(z_i³ - z_i) = 0, fixing
// one bit of i in each round, the lowest first.
//
// A round's polynomial s leaves out the eq factors of its own bit and of those
// already fixed. The claim before the round is then (1 - τ_j)·s(0) + τ_j·s(1),
// which gives the constant coefficient, so that one is not sent.
func (p *prover) sumcheck(z []field.Element) {
	whole := make([]field.Ext, len(z), len(z)+1)
	defer clear(whole[:cap(whole)])
	table := whole
	for i, x := range z {
		table[i][0] = x
	}
	for round := range p.rounds - 1 {
		if len(table)%2 == 1 {
			table = append(table, field.Ext{})
		}
		coefficients := cubicRound(table, p.eqTable(one, p.tau[round+1:], len(table)/2))
		p.sendMasked(round, coefficients[:])
		table = fixLowestBit(table, p.rho[round])
	}

	// The line through the last two entries gains R·X(1 - X), which hides its value at ρ_n.
	r := field.Ext(last(p.pads))
	curve := []field.Ext{table[0], table[1].Sub(table[0]).Add(r), field.Ext{}.Sub(r)}
	square := multiply(curve, curve)
	defect := multiply(square, curve)
	defer clear(curve)
	defer clear(square)
	for d, c := range curve {
		defect[d] = defect[d].Sub(c)
	}
	defect[0] = field.Ext{}
	p.sendMasked(p.rounds-1, defect[1:])

	rho := p.rho[p.rounds-1]
	e := curve[2].Mul(rho).Add(curve[1]).Mul(rho).Add(curve[0])
	copy(last(p.masked), e[:])
	p.send(e[:])
}

// sendMasked sends a round's coefficients under their pads, wipes them, and draws ρ_j.
func (p *prover) sendMasked(round int, coefficients []field.Ext) {
	message := p.message(p.masked, round)
	for d, c := range coefficients {
		copy(message[extDegree*d:], c[:])
	}
	clear(coefficients)
	field.AddVec(message, message, p.message(p.pads, round))
	p.send(message)
	p.drawRho()
}

// cubicRound returns coefficients 1 to 3 of Σ eq_i·((a + d·X)³ - (a + d·X)), where
// a and a + d are entries 2i and 2i + 1 of the table, and eq_i is column i of eq.
func cubicRound(table []field.Ext, eq field.Matrix) [3]field.Ext {
	var sumD, sumAAD, sumADD, sumDDD field.Ext
	eq0, eq1, eq2 := eq.Row(0), eq.Row(1), eq.Row(2)
	for i := range eq0 {
		a := table[2*i]
		d := table[2*i+1].Sub(a)
		weighted := field.Ext{eq0[i], eq1[i], eq2[i]}.Mul(d)
		twice := weighted.Mul(d)
		sumD = sumD.Add(weighted)
		sumAAD = sumAAD.Add(weighted.Mul(a).Mul(a))
		sumADD = sumADD.Add(twice.Mul(a))
		sumDDD = sumDDD.Add(twice.Mul(d))
	}
	return [3]field.Ext{sumAAD.Scale(3).Sub(sumD), sumADD.Scale(3), sumDDD}
}

// fixLowestBit halves the table in place.
func fixLowestBit(table []field.Ext, rho field.Ext) []field.Ext {
	for i := range len(table) / 2 {
		table[i] = table[2*i].Add(rho.Mul(table[2*i+1].Sub(table[2*i])))
	}
	return table[:len(table)/2]
}

func multiply(a, b []field.Ext) []field.Ext {
	product := make([]field.Ext, len(a)+len(b)-1)
	for i := range a {
		for j := range b {
			product[i+j] = product[i+j].Add(a[i].Mul(b[j]))
		}
	}
	return product
}
