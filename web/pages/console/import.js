// Importing a draft's voters: the file, its columns, and the rows that need attention.

import { fill, h, notice, quoted } from "../common/dom.js";
import { count, number, weighed } from "../explorer/format.js";
import { card, table, tiles } from "../explorer/parts.js";
import { groupLabel } from "../explorer/words.js";
import { api, get, saveOver } from "./api.js";
import { attempt, button, editing, filePicker, reload, report } from "./controls.js";
import { fitNotice } from "./fit.js";
import { released } from "./presses.js";

const shownRows = 50;
const mostBreakdowns = 8;
const mostPostalLines = 6;

/** The cell that is being mended. A redraw would lose what it holds. */
let typingIn = null;

function chooser({ home, poll, path }, again) {
  const upload = async (file) => {
    await api("PUT", `${path}/roll?name=${encodeURIComponent(file.name)}&version=${poll.versions.reading}`, file);
    reload();
  };
  const picker = filePicker("file", again ? "" : ".primary", again ? "Choose another file…" : "Choose a file…", ".csv,.tsv,.txt,.xlsx", upload);
  if (again) return picker;
  const ondrop = (event) => {
    event.preventDefault();
    if (event.dataTransfer.files[0]) attempt(picker, () => upload(event.dataTransfer.files[0]));
  };
  const sample = async () => {
    await api("POST", `${path}/sample`);
    reload();
  };
  return card("Import your voters", null, h("div.drop", { ondrop, ondragover: (event) => event.preventDefault() },
    h("p", h("strong", "Drop a spreadsheet here: Excel (.xlsx) or CSV.")),
    h("p.muted", "It needs a row for each voter, with an email address or a name. It may also have a member number, a group, a weight, a language and a postal address. The file stays on this computer."),
    h("div.actions", picker, home.demo && button("sample", "", "Use the sample roll", sample)),
  ));
}

export async function importTab(context) {
  const { poll: { id, plan, reading, versions }, path, next = { href: `#/poll/${id}/launch`, label: "Next: launch" } } = context;
  const first = await get(`${path}/roll`);
  if (!first) return chooser(context);
  reading.mended ??= {};
  reading.left_out ??= [];
  reading.merges ??= {};
  const [sample, outcome] = [h("div"), h("div.stack", { id: "import" })];
  const draw = (found) => {
    const focus = document.activeElement?.id;
    rounding.hidden = decimals.hidden = mark.hidden = !reading.layout.weight;
    mark.querySelector("select").value = String(reading.decimal_mark);
    fill(moreGroups, (reading.layout.group > 0 || reading.layout.more_groups?.length > 0) && furtherBreakdowns(reading.layout, columns, apply));
    fill(postal, postalLines(reading.layout, columns, apply));
    fill(sample, sampleTable(found.top, reading));
    const isReady = !found.faults && !found.doubts && (found.distinctive === 0 || plan.votes_may_show);
    fill(outcome, findings(found, reading, apply), found.distinctive > 0 && weightsCard(plan, savePlan), isReady && h("div.actions", h("a.button.primary", { href: next.href }, next.label)));
    if (focus) document.getElementById(focus)?.focus();
  };
  const fit = fitNotice(path);
  let applying = Promise.resolve();
  let asked = 0;
  const apply = () => {
    const mine = ++asked;
    return (applying = applying.then(async () => {
      await saveOver(versions, `${path}/reading`, reading);
      const found = await get(`${path}/roll`);
      await released();
      if (mine !== asked) return; // these findings are out of date, and the next would replace a button as it was pressed
      if (outcome.contains(typingIn)) return; // which is applied when it is left
      draw(found);
      fit.refresh();
    }).catch(report));
  };
  const columns = [[0, "None"], ...first.top[0].Cells.map((cell, i) => [i + 1, cell ? `${i + 1}: ${cell.slice(0, 30)}` : `Column ${i + 1}`])];
  const savePlan = () => {
    applying = applying.then(() => saveOver(versions, `${path}/plan`, plan)).catch(report);
    apply();
  };
  const chosen = (key) => {
    if (key === "weight" || key === "header") reading[`${key}_chosen`] = true;
    delete reading.lacks;
    apply();
  };
  const [layout, edit] = [editing(reading.layout, "column", chosen), editing(reading, "reading", apply)];
  const rounding = edit.choice("round_weights", "Round the weights", [[0, "No"], [2, "To two digits"], [1, "To one digit"]], "Makes voters harder to tell apart.");
  const decimals = edit.choice("weight_decimals", "Decimals in weights", [[undefined, "As written, up to 2"], ...[0, 1, 2, 3, 4, 5, 6].map((places) => [places, String(places)])], "With more, weights tell voters apart.");
  const mark = edit.choice("decimal_mark", "Decimal mark", [[undefined, "Not stated"], ["point", "A point: 1,200 is 1200"], ["comma", "A comma: 1.200 is 1200"]]);
  const [moreGroups, postal] = [h("div.fields"), h("div.fields")];
  draw(first);
  return [
    card(["Columns of ", quoted(reading.file)], chooser(context, true),
      h("div.fields",
        layout.choice("member", "Member number", columns, "It then says who is who, and all columns are kept for mail."),
        layout.choice("email", "Email address", columns),
        layout.choice("name", "Name", columns),
        edit.choice("surname", "Surname", columns, "If it has a column of its own."),
        layout.choice("group", "Group", columns, "Gives results by group."),
        layout.choice("weight", "Weight", columns, "With none, each vote counts once."),
        layout.choice("language", "Language", columns, "For mail and letters, such as en or fr.")),
      moreGroups,
      postal,
      sample,
      h("div.fields",
        layout.tick("header", "The first row has headings"),
        mark,
        decimals,
        rounding),
    ),
    outcome,
    fit,
  ];
}

/** A choice for each further column of groups, and one to add another. */
function furtherBreakdowns(layout, columns, apply) {
  const chosen = [...(layout.more_groups ?? []), 0].slice(0, mostBreakdowns - 1);
  const edit = editing(chosen, "column-more", () => {
    layout.more_groups = chosen.filter(Boolean);
    apply();
  });
  return chosen.map((_, i) => edit.choice(i, "Also give results by", columns));
}

/** A choice for each line of a letter's address, and one to add another. */
function postalLines(layout, columns, apply) {
  const chosen = [...(layout.postal ?? []), 0].slice(0, mostPostalLines);
  const edit = editing(chosen, "column-postal", () => {
    layout.postal = chosen.filter(Boolean);
    apply();
  });
  return chosen.map((_, i) => edit.choice(i, i === 0 ? "Postal address, for letters" : `Its line ${i + 1}`, columns));
}

const scrolls = (label, contents) => h("div.scrolls", { tabindex: "0", role: "group", "aria-label": label }, contents);

function sampleTable(rows, { layout: { email, name, group, weight, member, language, postal = [], more_groups = [] }, surname }) {
  const cell = (text, i) => h([email, name, surname, group, weight, member, language, ...postal, ...more_groups].includes(i + 1) ? "td.chosen" : "td.muted", quoted(text));
  return scrolls("The file's first rows", h("table.cells", h("tbody", rows.map(({ Cells }) => h("tr", Cells.map(cell))))));
}

function findings(found, reading, apply) {
  const faults = found.faults ?? [];
  const whole = faults.find(({ row }) => row.Number === 0);
  const leftOut = found.left_out ?? [];
  if (whole) return [notice("warn", whole.what), leftOut.length > 0 && leftOutCard(leftOut, reading, apply)];
  if (found.doubts?.some(({ doubt }) => doubt === "unclear_mark")) return doubtsCard(found.doubts, reading, apply);
  const undecide = () => {
    for (const key of decisions) delete reading[key];
    return apply();
  };
  const [repeats, others] = [faults.filter(({ repeat }) => repeat), faults.filter(({ repeat }) => !repeat)];
  return [
    tiles(
      ["Voters", number(found.voters), reading.layout.weight ? `weighing ${weighed(found.weight, found.weight_decimals)}` : "one vote each"],
      ["Need attention", number(faults.length), faults.length > 0 ? "mend them or leave them out" : "no row needs mending"],
      ["No address", number(found.no_address), "they can have a letter"],
      ["Left out", number(leftOut.length), "they get no link"],
    ),
    repeats.length > 0 && repeatsCard(repeats, reading, apply),
    others.length > 0 && faultCard("faults", `${count(others.length, "row")} to mend`, "Correct a row here, or empty its address to send a letter instead.", others, reading, apply),
    found.doubts && doubtsCard(found.doubts, reading, apply),
    decisions.some((key) => reading[key]) && h("div.actions", button("undecide", ".slight", "Undo my decisions about this file", undecide)),
    found.warnings?.map((warning) => notice("warn", "Check this before you launch", warning)),
    found.groups && groupsCard(found.groups.slice(0, shownRows), found.breakdowns, reading, apply),
    leftOut.length > 0 && leftOutCard(leftOut, reading, apply),
  ];
}

/** For each kind of doubt: what else the organiser can do, and the answers, each with its label and what it sets in the reading. */
const answers = {
  unclear_top: ["If that is wrong, change “The first row has headings”.", ["That is right", "header_chosen", true]],
  other_sheets: ["If it has, move them to the first sheet, and choose the file again.", ["Only the first sheet has voters", "first_sheet", true]],
  hidden_rows: ["", ["Leave hidden rows out", "hidden_rows", "skip"], ["They are voters", "hidden_rows", "keep"]],
  unclear_mark: ["Which is the decimal mark?", ["A point: 1,200 is 1200, and 1.200 is 1.2", "decimal_mark", "point"], ["A comma: 1.200 is 1200, and 1,200 is 1.2", "decimal_mark", "comma"]],
  unread_numbers: ["If they are, choose that column under Weight. If they are member numbers, choose it under Member number.", ["They are not weights", "weight_chosen", true]],
  may_be_totals: ["If so, delete it from the file, and choose that again.", ["No row is one of totals", "no_totals", true]],
  similar_groups: ["If so, merge them under Groups.", ["Each spelling is a group of its own", "groups_as_written", true]],
  other_holder: ["If the number is mistyped, mend it in the file, and choose that again.", ["The rows of each number are one member", "one_holder", true]],
  same_mailbox: ["", ["They are different people", "different_people", true]],
};

const decisions = [...Object.values(answers).map(([, [, key]]) => key), "add_up_weights"];

/**
 * @param {{ doubt: string, row?: number, problem: string }[]} doubts
 * @param {object} reading
 * @param {() => Promise<void>} apply
 */
function doubtsCard(doubts, reading, apply) {
  const answer = ([label, key, value]) => button(`decide-${key}-${value}`, "", label, () => {
    reading[key] = value;
    return apply();
  });
  const leaveOut = (some) => button("leave-out-doubted", "", "Keep only the earlier row of each", () => {
    reading.left_out.push(...some.map(({ row }) => row));
    return apply();
  });
  const sentence = ({ row, problem }) => h("p", quoted(row ? `Row ${row}: ${problem}.` : `${problem[0].toUpperCase()}${problem.slice(1)}.`));
  return card("Decide this before you launch", null, Object.entries(answers).map(([kind, [advice, ...choices]]) => {
    const some = doubts.filter(({ doubt }) => doubt === kind);
    return some.length > 0 && h("div.stack.tight", some.map(sentence), advice && h("p.muted.small", advice), h("div.actions", kind === "same_mailbox" && leaveOut(some), choices.map(answer)));
  }));
}

/**
 * @param {{ votes_may_show?: boolean }} plan
 * @param {() => void} save
 */
function weightsCard(plan, save) {
  return card("These weights can give votes away", null,
    h("p", "Weights are public, and these are unequal, so the totals may show how somebody voted. Accept that, or choose no column of weights. Rounding them makes it harder, but not impossible."),
    editing(plan, "poll", save).tick("votes_may_show", "Votes may show.", "The voting page tells the voters."),
  );
}

function groupsCard(groups, breakdowns, reading, apply) {
  const columns = [reading.layout.group, ...(reading.layout.more_groups ?? [])].filter(Boolean);
  const label = (name) => name || "No group";
  const mover = ({ name: from, breakdown: own }) => {
    const others = groups.filter(({ name, breakdown }) => name && name !== from && breakdown === own);
    const onchange = ({ target }) => {
      const merges = (reading.merges[columns[breakdowns?.indexOf(own) ?? 0]] ??= {});
      for (const [earlier, to] of [...Object.entries(merges), [from, from]]) {
        if (to === from) merges[earlier] = target.value;
      }
      apply();
    };
    return others.length > 0 && h("select", { "aria-label": `Merge ${label(from)} into`, onchange }, h("option", "Merge into…"), others.map(({ name }) => h("option", { value: name }, name)));
  };
  const undo = () => {
    [reading.merges, reading.regroup] = [{}, {}];
    return apply();
  };
  return card("Groups", Object.keys({ ...reading.merges, ...reading.regroup }).length > 0 && button("unmerge", ".slight", "Undo the merges", undo), table("Groups", [
    ["Group", ({ name, breakdown }) => quoted(groupLabel(breakdown, label(name)))],
    ["Voters", ({ voters }) => number(voters), ".end"],
    [h("span.unseen", "Merge"), mover, ".end"],
  ], groups));
}

/** With weights, the rows of one address may be one owner's holdings. */
function repeatsCard(repeats, reading, apply) {
  const byNumber = reading.layout.member ? "" : " If they are different members, choose a column under Member number.";
  if (!reading.layout.weight) return faultCard("repeats", count(repeats.length, "duplicate"), `If one is left out, its voter keeps the earlier row.${byNumber}`, repeats, reading, apply);
  const addUp = button("add-up", ".primary", "Add their weights up", () => {
    reading.add_up_weights = true;
    return apply();
  });
  const advice = "If one voter has several holdings, add their weights up, and they get one link. A row that is left out loses its weight.";
  return faultCard("repeats", `${count(repeats.length, "row")} with an earlier row's ${reading.layout.member ? "number" : "address"}`, advice + byNumber, repeats, reading, apply, addUp);
}

function faultCard(id, title, advice, faults, reading, apply, offer) {
  const leaveOut = (some) => () => {
    reading.left_out.push(...some.map(({ row }) => row.Number));
    return apply();
  };
  const mender = (heading, column) => column > 0 && [heading, ({ row }) => {
    const oninput = ({ target }) => (typingIn = target);
    const onchange = ({ target }) => {
      if (typingIn !== target) return;
      typingIn = null;
      (reading.mended[row.Number] ??= {})[column] = target.value;
      apply();
    };
    return h("input", { id: `cell-${row.Number}-${column}`, value: row.Cells[column - 1], "aria-label": `${heading} in row ${row.Number}`, oninput, onchange, onblur: onchange });
  }, ".mending"];
  const { email, name, weight, group, member, language, more_groups = [] } = reading.layout;
  return card(title, h("div.actions", offer, button(`leave-out-${id}`, "", `Leave out ${faults.length > 1 ? `all ${number(faults.length)}` : "this row"}`, leaveOut(faults))),
    h("p.muted.small", advice, faults.length > shownRows && ` These are the first ${shownRows}.`),
    scrolls(title, table(title, [
      ["Row", ({ row }) => row.Number, ".id"],
      ["What is wrong", ({ what }) => quoted(what), ".fault"],
      mender("Number", member), mender("Address", email), mender("Name", name), mender("Weight", weight), mender("Language", language), mender("Group", group), ...more_groups.map((column, i) => mender(`Group ${i + 2}`, column)),
      [h("span.unseen", "Action"), (fault) => button(null, ".slight", ["Leave out", `row ${fault.row.Number}`], leaveOut([fault])), ".end"],
    ].filter(Boolean), faults.slice(0, shownRows))),
  );
}

function leftOutCard(rows, reading, apply) {
  const putBack = () => {
    reading.left_out = [];
    if (reading.hidden_rows === "skip") delete reading.hidden_rows;
    return apply();
  };
  return h("details.card", h("summary", `${count(rows.length, "row")} left out`), h("div.stack",
    table("Rows left out", [["Row", (row) => row.Number, ".id"], ["Its cells", (row) => quoted(row.Cells.filter(Boolean).join(" · "))]], rows),
    h("div.actions", button("put-back", "", "Put them all back", putBack)),
  ));
}
