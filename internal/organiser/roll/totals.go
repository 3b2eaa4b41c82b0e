package roll

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A row of totals would get a pass that weighs as much as everybody's. It has no address, so only its label and its weight give it away.

var (
	plainTotals = regexp.MustCompile(`(?i)^((grand |sub)?totals?|sum):?$`)
	totalsWords = strings.Fields(`total totals subtotal subtotals sum summe gesamt gesamtsumme zwischensumme insgesamt
		totale totali totaal subtotaal totaux somme suma soma summa totalt yhteensä razem celkem összesen toplam итого всего 合計 合计 总计`)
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
		isTotal := slices.Contains(totalsWords, word)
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
	for i, v := range r {
		if v.Email != "" {
			continue
		}
		if hasWord, _ := readLabel(v.Name); hasWord || (i == len(r)-1 && i > 1 && v.Weight == r[:i].Weight()) {
			doubtful = append(doubtful, v)
		}
	}
	return doubtful
}
