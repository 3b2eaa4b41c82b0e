package count

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Sides says what a motion's options count as. That goes by their places, whatever their texts.
var Sides = [3]string{"for", "against", "an abstention"}

// SideNames has the usual texts for each of the [Sides].
var SideNames = [3]string{
	"for|yes|aye|yea|in favour|in favor|approve|agree|accept|adopt|support|pro|ja|dafür|zustimmung|oui|pour|sí|si|sì|sim|a favor|favorevole|voor|för|kyllä|tak|za|ano|igen|evet|da|да|за|так|ναι|υπέρ|نعم|موافق|כן|בעד|はい|賛成|赞成|同意|찬성",
	"against|no|nay|not in favour|not in favor|reject|disagree|disapprove|oppose|opposed|nein|dagegen|gegen|ablehnung|non|contre|contra|en contra|não|contrario|nee|tegen|nej|nei|mot|ei|nie|przeciw|ne|proti|nem|hayır|нет|против|ні|проти|όχι|κατά|لا|ضد|לא|נגד|いいえ|反対|反对|反對|반대",
	"abstain|abstention|abstentions|abstained|blank|no opinion|enthaltung|enthalten|blanc|abstención|en blanco|abstenção|astenuto|astensione|onthouding|avstår|wstrzymuję się|zdržel se|tartózkodom|çekimser|воздержался|утримався|αποχή|امتناع|ممتنع|נמנע|棄権|弃权|棄權|기권",
}

// fillers say nothing of a side, as in "I vote for the motion".
var fillers = strings.Fields("i vote of the this motion resolution proposal amendment")

// openers name their side whatever follows, as in "Against the sale". "For" is none, since both sides may be for something.
var openers = strings.Fields("against abstain gegen contre tegen")

// contractions are spelt out, since an apostrophe would end the clause.
var contractions = strings.NewReplacer("don't", "do not", "don’t", "do not")

// CheckSides refuses a motion's options if one of them names another side than it would count as.
func CheckSides(options []string) error {
	for place, option := range options[:min(len(options), len(Sides))] {
		if side := sideOf(option); (side >= 0 && side != place) || (place == 1 && areSwapped(options[0], option)) {
			return fmt.Errorf(`would count %q as %s: a motion's options go in the order for, against, abstain; if the order is right, begin the first with "Yes," and the second with "No,"`, option, Sides[place])
		}
		if slices.Contains(options[:place], option) {
			return fmt.Errorf("has the option %q twice", option)
		}
	}
	return nil
}

// areSwapped reports whether two options differ only in their first words, which are against and for, as in "No to it" and "Yes to it".
// So they are if the first denies the second's word for, as in "Do not approve it" and "Approve it".
func areSwapped(first, second string) bool {
	no, subject, _ := strings.Cut(strings.TrimPrefix(gist(first), "do "), " ")
	denied, _, _ := strings.Cut(subject, " ")
	yes, same, _ := strings.Cut(gist(second), " ")
	return sideNamed(yes) == 0 && ((subject == same && sideNamed(no) == 1) || (no == "not" && denied == yes))
}

// sideOf goes by an option's gist, so "No, keep it" is against and "No objection" is not known, which is -1.
func sideOf(option string) int {
	name := gist(option)
	if first, _, _ := strings.Cut(name, " "); slices.Contains(openers, first) {
		name = first
	}
	return sideNamed(name)
}

func sideNamed(name string) int {
	return slices.IndexFunc(SideNames[:], func(names string) bool { return slices.Contains(strings.Split(names, "|"), name) })
}

// gist is an option's first clause that has more than a letter, without its fillers.
func gist(option string) string {
	for clause := range strings.FieldsFuncSeq(norm.NFC.String(contractions.Replace(strings.ToLower(option))), unicode.IsPunct) {
		words := strings.FieldsFunc(clause, func(c rune) bool { return !unicode.IsLetter(c) })
		if name := strings.Join(slices.DeleteFunc(words, func(word string) bool { return slices.Contains(fillers, word) }), " "); len(name) > 1 {
			return name
		}
	}
	return ""
}
