// A ranking, made with buttons alone, so that a finger, a keyboard and a screen reader all do the same thing.
// An entry lists the ranked options from the top, and says of each place in that list whether it ties with the one above.

import { noAnswer, topPlaces } from "../../module/crypto/question.js";
import { fill, h, quoted } from "../common/dom.js";
import { say, sayNumber } from "../common/say.js";
import { nameOf } from "./options.js";

export const ranking = {
  instruction(question) {
    const [{ min, ties, points }, max] = [question, topPlaces(question)];
    if (max === 0) return say(ties ? "ranking.some" : "ranking.all");
    const howMany = min === max ? "pick.exactly" : min > 1 ? "pick.between" : max < question.options.length ? "pick.upTo" : "pick.any";
    const worth = points ? say("ranking.points", { points: points.map(sayNumber).join(" · ") }) : say("ranking.transfers");
    return [say(howMany, { min, max }), say("ranking.top"), worth, min === 0 && say("form.optional")].filter(Boolean).join(" ");
  },

  blank: () => ({ ranked: [], tied: [] }),

  controls,

  answer({ options }, { ranked, tied }) {
    const places = options.map(() => noAnswer);
    ranked.forEach((option, at) => (places[option] = at > 0 && tied[at] ? places[ranked[at - 1]] : at + 1));
    return places;
  },

  complaint(question, { ranked }) {
    const [{ options, min, ties }, given, max] = [question, ranked.length, topPlaces(question)];
    if (max > 0) return given > max ? { text: say("pick.tooMany", { given, max }), isUrgent: true } : given < min && { text: say("pick.tooFew", { min }) };
    const missing = options.length - ranked.length;
    return !ties && missing > 0 && { text: say("ranking.missing", { missing }) };
  },

  lines(question, places) {
    const { options } = question;
    const [ranked, others] = [true, false].map((wanted) => [...places.keys()].filter((i) => (places[i] !== noAnswer) === wanted));
    const lines = ranked.sort((a, b) => places[a] - places[b]).map((i) => h("b", `${sayNumber(places[i])}. `, quoted(options[i])));
    if (topPlaces(question) > 0) return lines.length > 0 ? lines : [say("pick.leftBlank")];
    return [...lines, ...others.map((i) => [quoted(options[i]), `: ${say("ranking.unranked")}`])];
  },
};

function controls(question, entry, name, changed, rows) {
  const { ranked, tied } = entry;
  const [lists, news] = [h("div.stack.tight"), h("p.unseen", { role: "status" })];
  const [max, tally] = [topPlaces(question), h("div.purse")];
  const isFull = () => max > 0 && ranked.length >= max;
  const unranked = () => entry.order.filter((option) => !ranked.includes(option));
  const idOf = (action, option) => `${name}-${action}-${option}`;

  /** An action returns the id of the button that takes the focus, since all are drawn anew. */
  const act = (option, action) => ({ detail }) => {
    const focused = action();
    if (tied.length > 0) tied[0] = false;
    draw();
    // The page stays still under a finger. A key's focus must be seen, or the next would rank an option unseen.
    lists.querySelector(`#${focused}`).focus({ preventScroll: detail > 0 });
    const [place, text] = [ranking.answer(question, entry)[option], question.options[option]];
    news.textContent = place === noAnswer ? `${text}: ${say("ranking.unranked")}` : say("ranking.placed", { option: text, place });
    changed();
  };

  const add = (option) => {
    const offered = () => unranked().filter((other) => rows.shows(other));
    const at = offered().indexOf(option);
    ranked.push(option);
    tied.push(false);
    const next = offered()[at] ?? offered().at(-1);
    return next === undefined ? idOf("remove", option) : idOf("add", next);
  };
  const remove = (at) => {
    if (at + 1 < tied.length) tied[at + 1] &&= tied[at];
    tied.splice(at, 1);
    return idOf("add", ranked.splice(at, 1)[0]);
  };
  /** An option leaves its own tie, or passes the whole of the next. So a move changes no other two options' order. */
  const move = (at, step) => {
    const places = ranking.answer(question, entry);
    const option = ranked[at];
    if (tied[at] || tied[at + 1]) places[option] += step / 2;
    else if (at + step in ranked) places[option] = places[ranked[at + step]] + step / 2;
    ranked.sort((a, b) => places[a] - places[b]).forEach((some, i) => (tied[i] = places[some] === places[ranked[i - 1]]));
  };
  const toggleTie = (at) => {
    tied[at] = !tied[at];
  };

  const row = (option, at, places) => {
    const button = (action, sign, run, attributes) => h("button", {
      type: "button",
      id: idOf(action, option),
      "aria-label": say(`ranking.${action}`, { option: question.options[option] }),
      title: say(`ranking.${action}`, { option: question.options[option] }),
      onclick: act(option, () => run() ?? idOf(action, option)),
      ...attributes,
    }, sign);
    return h("li", h("span.place", sayNumber(places[option])), h("span.name", quoted(question.options[option])), h("span.moves",
      button("up", "↑", () => move(at, -1), { "aria-disabled": String(at === 0 && !tied[1]) }),
      button("down", "↓", () => move(at, 1), { "aria-disabled": String(at === ranked.length - 1 && !tied[at]) }),
      question.ties && button("tie", "=", () => toggleTie(at), { "aria-pressed": String(tied[at]), "aria-disabled": String(at === 0) }),
      button("remove", "✕", () => remove(at)),
    ));
  };

  function draw() {
    const places = ranking.answer(question, entry);
    fill(tally, say("basket.chosen", { spent: ranked.length, max }));
    fill(lists,
      ranked.length > 0 && h("ol.ranked", ranked.map((option, at) => row(option, at, places))),
      ranked.length > 0 && unranked().length > 0 && h("p.muted.small", say("ranking.unranked")),
      unranked().map((option) => rows.row(option, h("button.option.unplaced",
        { type: "button", id: idOf("add", option), "aria-disabled": String(isFull()), onclick: isFull() ? null : act(option, () => add(option)) },
        nameOf(question, option),
      ))),
    );
  }
  draw();
  return [max > 0 && tally, lists, news];
}
