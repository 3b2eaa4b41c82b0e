package roll

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A row of totals would get a pass that weighs as much as everybody's. It has no address, so only its label and its weight give it away.

var (
	plainTotals = regexp.MustCompile(`(?i)^((grand |sub)?totals?|sum):?$`)
	totalsWords = strings.Fields(`total totals subtotal subtotals sum summe gesamt gesamtsumme zwischensumme insgesamt
		totale totali totaal subtotaal totaux somme suma soma summa totalt yhteensä razem celkem összesen toplam итого всего
		teilsumme teilergebnis gesamtergebnis subtotale totais totales eindtotaal delsumma totalsumma delsum totalsum välisumma samtals kokku kopā
		součet mezisoučet súčet medzisúčet spolu ogółem łącznie részösszeg végösszeg ukupno skupaj итог подытог разом всього підсумок общо укупно
		σύνολο υποσύνολο المجموع مجموع الإجمالي إجمالي סהכ סיכום jumlah tổng รวม`)
	// totalsSigns are of scripts that put no space between words.
	totalsSigns = regexp.MustCompile(`[合小総總总集][計计]|汇总|[합소총]계`)
	// These of them are also common names.
	alsoNames = strings.Fields(`suma soma summa`)
	// These say what was added up.
	countedWords = strings.Fields(`grand sub of all the number no shares share votes voting rights weight weights members voters units issued outstanding
		der aller anteile aktien stimmen mitglieder général general sous de des parts actions voix acciones votos generale voti aandelen stemmen`)
)

// readLabel reports whether a name has a word for a total, and whether it says no more than what of, and so is nobody's name.
func readLabel(name string) (hasWord, nothingElse bool) {
	nothingElse = true
	for word := range strings.FieldsFuncSeq(fold(name), func(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) }) {
		isTotal := slices.Contains(totalsWords, word) || totalsSigns.MatchString(word)
		hasWord = hasWord || isTotal
		nothingElse = nothingElse && (isTotal || slices.Contains(countedWords, word)) && !slices.Contains(alsoNames, word)
	}
	return hasWord, nothingElse
}

// isTotals is given the weight of the rows above.
func isTotals(v Voter, above uint64) bool {
	if v.Email != "" {
		return false
	}
	hasWord, nothingElse := readLabel(v.Name)
	mayAddUp := v.Weight > 1 && above > 1
	return plainTotals.MatchString(v.Name) || (hasWord && mayAddUp && (nothingElse || v.Weight == above))
}

// MayBeTotals returns the voters whom the organiser should look at. "Total Energies" may as well be a
// member, and so may a last one who holds half of the shares.
func (r Roll) MayBeTotals() (doubtful Roll) {
	below, above := subtotals(slices.All(r)), subtotals(slices.Backward(r))
	whole := r.Weight()
	for i, v := range r {
		if v.Email != "" {
			continue
		}
		if hasWord, _ := readLabel(v.Name); hasWord || below[i] || above[i] || (i == len(r)-1 && i > 1 && 2*v.Weight == whole) {
			doubtful = append(doubtful, v)
		}
	}
	return doubtful
}

// A run is a way to read the rows so far as blocks, each of which ends in its subtotal.
type run struct {
	before *run
	// last is the index of its last subtotal. Rows and addresses count those up to there.
	last, rows, addresses int
	// sums counts its blocks of several voters, and singles those of one, which any two equal weights look like.
	sums, singles int
}

// subtotals finds, whatever their labels, the rows with no address that each weigh as much as the block since the one before.
// One such row among bare names is taken for chance.
func subtotals(voters iter.Seq2[int, Voter]) map[int]bool {
	const spareSingles = 3
	found, runs := map[int]bool{}, map[uint64]*run{0: {}} // by the weight of their rows
	var weight uint64
	var rows, addresses int
	for i, v := range voters {
		before := runs[weight-v.Weight]
		weight, rows = weight+v.Weight, rows+1
		if v.Email != "" {
			addresses++
		}
		if v.Email != "" || before == nil || before.singles > before.sums+spareSingles {
			continue
		}
		next := &run{before, i, rows, addresses, before.sums, before.singles}
		if runs[weight] = next; rows-before.rows <= 2 {
			next.singles++
			continue
		}
		if next.sums++; addresses > before.addresses || next.sums >= max(2, next.singles) {
			for at := next; at.before != nil && !found[at.last]; at = at.before {
				found[at.last] = true
			}
		}
	}
	return found
}
