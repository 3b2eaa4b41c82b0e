// A motion's options count by their places, whatever their texts. This is internal/count/sides.go, and web/moduletest holds it to that.

const sides = ["for", "against", "an abstention"];

/** The usual texts for each side. */
const sideNames = [
  "for|yes|aye|yea|in favour|in favor|approve|agree|accept|adopt|support|pro|ja|dafür|zustimmung|oui|pour|sí|si|sì|sim|a favor|favorevole|voor|för|kyllä|tak|za|ano|igen|evet|da|да|за|так|ναι|υπέρ|نعم|موافق|כן|בעד|はい|賛成|赞成|同意|찬성",
  "against|no|nay|not in favour|not in favor|reject|disagree|disapprove|oppose|opposed|nein|dagegen|gegen|ablehnung|non|contre|contra|en contra|não|contrario|nee|tegen|nej|nei|mot|ei|nie|przeciw|ne|proti|nem|hayır|нет|против|ні|проти|όχι|κατά|لا|ضد|לא|נגד|いいえ|反対|反对|反對|반대",
  "abstain|abstention|abstentions|abstained|blank|no opinion|enthaltung|enthalten|blanc|abstención|en blanco|abstenção|astenuto|astensione|onthouding|avstår|wstrzymuję się|zdržel se|tartózkodom|çekimser|воздержался|утримався|αποχή|امتناع|ممتنع|נמנע|棄権|弃权|棄權|기권",
].map((names) => names.split("|"));

const fillers = "i vote of the this motion resolution proposal amendment".split(" ");
const openers = "against abstain gegen contre tegen".split(" ");

/** Gives the words of an option's first clause that has more than a letter. @param {string} option */
function gist(option) {
  for (const clause of option.toLowerCase().replace(/don['’]t/g, "do not").normalize("NFC").split(/\p{P}/u)) {
    const words = clause.split(/\P{L}/u).filter((word) => word && !fillers.includes(word));
    if (!/^[a-z]?$/.test(words.join(" "))) return words;
  }
  return [];
}

/** @param {string} name */
const sideNamed = (name) => sideNames.findIndex((names) => names.includes(name));

/** Gives -1 if that is not known. @param {string} option */
function sideOf(option) {
  const words = gist(option);
  return sideNamed(openers.includes(words[0]) ? words[0] : words.join(" "));
}

/** Is true of "No to it" and "Yes to it", and of "Do not approve it" and "Approve it". @param {string} first @param {string} second */
function areSwapped(first, second) {
  const words = gist(first);
  const [[no, ...subject], [yes, ...same]] = [words[0] === "do" ? words.slice(1) : words, gist(second)];
  return sideNamed(yes) === 0 && ((subject.join(" ") === same.join(" ") && sideNamed(no) === 1) || (no === "not" && subject[0] === yes));
}

/** Refuses a motion's options if one of them names another side than it would count as. @param {string[]} options */
export function checkSides(options) {
  for (const [place, option] of options.slice(0, sides.length).entries()) {
    const isMisplaced = ![-1, place].includes(sideOf(option)) || (place === 1 && areSwapped(options[0], option));
    if (isMisplaced) throw new RangeError(`a motion would count "${option}" as ${sides[place]}: its options go in the order for, against, abstain; if the order is right, begin the first with "Yes," and the second with "No,"`);
    if (options.indexOf(option) < place) throw new RangeError(`a motion has the option "${option}" twice`);
  }
}
