package roll

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A row of totals would get a pass that weighs as much as everybody's. It has no address, so only its label and its weight give it away.

// vietnameseFirm begins the name of many a corporation.
const vietnameseFirm = "tổng công ty"

const totalsSign = `(総?[合小総總总集][計计]|汇总|[합소총]계)`

var (
	plainTotals = regexp.MustCompile(`(?i)^((grand |sub)?totals?|sum):?$`)
	totalsWords = strings.Fields(`total totals subtotal subtotals sum summe gesamt gesamtsumme zwischensumme insgesamt
		totale totali totaal subtotaal totaux somme suma soma summa totalt yhteensä razem celkem összesen toplam итого всего
		teilsumme teilergebnis gesamtergebnis subtotale totais totales eindtotaal delsumma totalsumma delsum totalsum välisumma samtals kokku kopā
		součet mezisoučet súčet medzisúčet spolu ogółem łącznie részösszeg végösszeg ukupno skupaj итог подытог разом всього підсумок общо укупно
		σύνολο υποσύνολο المجموع مجموع الإجمالي إجمالي סהכ סיכום jumlah tổng รวม`)
	// totalsSigns are of scripts that put no space between words. In the middle of a name, they are parts of other words.
	totalsSigns = regexp.MustCompile(`^` + totalsSign + `|` + totalsSign + `$`)
	// These of them are also common names.
	alsoNames = strings.Fields(`suma soma summa`)
	// These say what was added up.
	countedWords = strings.Fields(`grand sub of all the number no shares share votes voting rights weight weights members voters units issued outstanding
		der aller anteile aktien stimmen mitglieder général general sous de des parts actions voix acciones votos generale voti aandelen stemmen`)
)

// readLabel reports whether a name has a word for a total, and whether it says no more than what of, and so is nobody's name.
func readLabel(name string) (hasWord, nothingElse bool) {
	nothingElse = true
	for word := range strings.FieldsFuncSeq(strings.TrimPrefix(fold(name), vietnameseFirm), func(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) }) {
		sign := totalsSigns.FindString(word)
		isTotal := slices.Contains(totalsWords, word) || sign == word
		hasWord = hasWord || isTotal || sign != ""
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
	if !slices.ContainsFunc(r, func(v Voter) bool { return v.Email == "" }) {
		return nil
	}
	below, above := r.subtotals(slices.All(r)), r.subtotals(slices.Backward(r))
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
	// standsOut says that one of its subtotals has a weight which a member is unlikely to have.
	standsOut bool
}

// subtotals finds, whatever their labels, the rows with no address that each weigh as much as the block since the one before.
// One such row among bare names is taken for chance. So are a few of small or common weights, unless they divide the whole roll.
func (r Roll) subtotals(voters iter.Seq2[int, Voter]) map[int]bool {
	const spareSingles, smallWeight, manySums = 3, 3, 5
	holders, unit := r.holders()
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
		next := &run{before, i, rows, addresses, before.sums, before.singles, before.standsOut}
		if runs[weight] = next; rows-before.rows <= 2 {
			next.singles++
			continue
		}
		next.sums++
		next.standsOut = next.standsOut || (v.Weight > smallWeight*unit && holders[v.Weight] <= next.sums)
		isNoChance := next.standsOut || next.sums >= manySums || (next.sums > 1 && rows >= len(r)-1)
		if isNoChance && (addresses > before.addresses || next.sums >= max(2, next.singles)) {
			for at := next; at.before != nil && !found[at.last]; at = at.before {
				found[at.last] = true
			}
		}
	}
	return found
}

// holders counts the voters of each weight. Every weight is a multiple of unit.
func (r Roll) holders() (holders map[uint64]int, unit uint64) {
	holders = map[uint64]int{}
	for _, v := range r {
		holders[v.Weight]++
		for rest := v.Weight; rest != 0; {
			unit, rest = rest, unit%rest
		}
	}
	return holders, unit
}
