// Importing a draft's voters: the file, its columns, and the rows that need attention.

import { fill, h, notice, quoted } from "../common/dom.js";
import { count, number } from "../explorer/format.js";
import { card, table, tiles } from "../explorer/parts.js";
import { api, get, saveOver } from "./api.js";
import { attempt, button, editing, filePicker, reload, report } from "./controls.js";

const shownRows = 50;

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
    h("p.muted", "It needs a row for each voter, with an email address or a name. It may also have a group, for results by group, and a weight. The file stays on this computer."),
    h("div.actions", picker, home.demo && button("sample", "", "Use the sample roll", sample)),
  ));
}

export async function importTab(context) {
  const { poll: { id, reading, versions }, path } = context;
  const first = await get(`${path}/roll`);
  if (!first) return chooser(context);
  reading.mended ??= {};
  reading.left_out ??= [];
  reading.regroup ??= {};
  const [sample, outcome] = [h("div"), h("div.stack", { id: "import" })];
  const draw = (found) => {
    const focus = document.activeElement?.id;
    [joining.hidden, rounding.hidden] = [!reading.layout.group, !reading.layout.weight];
    fill(sample, sampleTable(found.top, reading));
    fill(outcome, findings(found, reading, apply), !found.faults && h("div.actions", h("a.button.primary", { href: `#/poll/${id}/launch` }, "Next: launch")));
    if (focus) document.getElementById(focus)?.focus();
  };
  let applying = Promise.resolve();
  const apply = () => (applying = applying.then(async () => {
    await saveOver(versions, `${path}/reading`, reading);
    draw(await get(`${path}/roll`));
  }).catch(report));
  const columns = [[0, "None"], ...first.top[0].Cells.map((cell, i) => [i + 1, cell ? `${i + 1}: ${cell.slice(0, 30)}` : `Column ${i + 1}`])];
  const [layout, edit] = [editing(reading.layout, "column", apply), editing(reading, "reading", apply)];
  const joining = edit.tick("join_groups", "“North” and “NORTH” are one group");
  const rounding = edit.choice("round_weights", "Round the weights", [[0, "No"], [2, "To two digits"], [1, "To one digit"]], "Makes voters harder to tell apart.");
  draw(first);
  return [
    card(["Columns of ", quoted(reading.file)], chooser(context, true),
      h("div.fields",
        layout.choice("email", "Email address", columns),
        layout.choice("name", "Name", columns),
        edit.choice("surname", "Surname", columns, "If it has a column of its own."),
        layout.choice("group", "Group", columns, "Gives results by group."),
        layout.choice("weight", "Weight", columns, "With none, each vote counts once.")),
      sample,
      h("div.fields",
        layout.tick("header", "The first row has headings"),
        joining, rounding),
    ),
    outcome,
  ];
}

const scrolls = (label, contents) => h("div.scrolls", { tabindex: "0", role: "group", "aria-label": label }, contents);

function sampleTable(rows, { layout: { email, name, group, weight }, surname }) {
  const cell = (text, i) => h([email, name, surname, group, weight].includes(i + 1) ? "td.chosen" : "td.muted", quoted(text));
  return scrolls("The file's first rows", h("table.cells", h("tbody", rows.map(({ Cells }) => h("tr", Cells.map(cell))))));
}

function findings(found, reading, apply) {
  const faults = found.faults ?? [];
  const whole = faults.find(({ row }) => row.Number === 0);
  const leftOut = found.left_out ?? [];
  if (whole) return [notice("warn", whole.what), leftOut.length > 0 && leftOutCard(leftOut, reading, apply)];
  const [repeats, others] = [faults.filter(({ repeat }) => repeat), faults.filter(({ repeat }) => !repeat)];
  return [
    tiles(
      ["Voters", number(found.voters), reading.layout.weight ? `weighing ${number(found.weight)}` : "one vote each"],
      ["Need attention", number(faults.length), faults.length > 0 ? "mend them or leave them out" : "every row is in order"],
      ["No address", number(found.no_address), "they can have a letter"],
      ["Left out", number(leftOut.length), "they get no link"],
    ),
    repeats.length > 0 && faultCard("repeats", count(repeats.length, "duplicate"), "If one is left out, its voter keeps the earlier row.", repeats, reading, apply),
    others.length > 0 && faultCard("faults", `${count(others.length, "row")} to mend`, "Correct a row here, or empty its address to send a letter instead.", others, reading, apply),
    found.warnings?.map((warning) => notice("warn", "Check this before you launch", warning)),
    found.groups && groupsCard(found.groups.slice(0, shownRows), reading, apply),
    leftOut.length > 0 && leftOutCard(leftOut, reading, apply),
  ];
}

function groupsCard(groups, reading, apply) {
  const label = (name) => name || "No group";
  const mover = ({ name: from }) => {
    const others = groups.filter(({ name }) => name && name !== from);
    const onchange = ({ target }) => {
      for (const [earlier, to] of [...Object.entries(reading.regroup), [from, from]]) {
        if (to === from) reading.regroup[earlier] = target.value;
      }
      apply();
    };
    return others.length > 0 && h("select", { "aria-label": `Merge ${label(from)} into`, onchange }, h("option", "Merge into…"), others.map(({ name }) => h("option", { value: name }, name)));
  };
  const undo = () => {
    reading.regroup = {};
    return apply();
  };
  return card("Groups", Object.keys(reading.regroup).length > 0 && button("unmerge", ".slight", "Undo the merges", undo), table("Groups", [
    ["Group", ({ name }) => quoted(label(name))],
    ["Voters", ({ voters }) => number(voters), ".end"],
    [h("span.unseen", "Merge"), mover, ".end"],
  ], groups));
}

function faultCard(id, title, advice, faults, reading, apply) {
  const leaveOut = (some) => () => {
    reading.left_out.push(...some.map(({ row }) => row.Number));
    return apply();
  };
  const mender = (heading, column) => column > 0 && [heading, ({ row }) => {
    const onchange = ({ target }) => {
      (reading.mended[row.Number] ??= {})[column] = target.value;
      apply();
    };
    return h("input", { id: `cell-${row.Number}-${column}`, value: row.Cells[column - 1], "aria-label": `${heading} in row ${row.Number}`, onchange });
  }, ".mending"];
  const { email, name, weight } = reading.layout;
  return card(title, button(`leave-out-${id}`, "", `Leave out ${faults.length > 1 ? `all ${number(faults.length)}` : "this row"}`, leaveOut(faults)),
    h("p.muted.small", advice, faults.length > shownRows && ` These are the first ${shownRows}.`),
    scrolls(title, table(title, [
      ["Row", ({ row }) => row.Number, ".id"],
      ["What is wrong", ({ what }) => quoted(what), ".fault"],
      mender("Address", email), mender("Name", name), mender("Weight", weight),
      [h("span.unseen", "Action"), (fault) => button(null, ".slight", ["Leave out", `row ${fault.row.Number}`], leaveOut([fault])), ".end"],
    ].filter(Boolean), faults.slice(0, shownRows))),
  );
}

function leftOutCard(rows, reading, apply) {
  const putBack = () => {
    reading.left_out = [];
    return apply();
  };
  return h("details.card", h("summary", `${count(rows.length, "row")} left out`), h("div.stack",
    table("Rows left out", [["Row", (row) => row.Number, ".id"], ["Its cells", (row) => quoted(row.Cells.filter(Boolean).join(" · "))]], rows),
    h("div.actions", button("put-back", "", "Put them all back", putBack)),
  ));
}
